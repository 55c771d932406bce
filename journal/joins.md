# Joins that set nothing back

## Problem

With states that carry their information, 15 of 173 random seeds still failed, 11 of them with a
rollback of content at or after a join. Each change below was found from a trace of a failing seed, and is
listed with the seeds that it repaired. Changes that were made together were not measured apart.

| Cause | Change | Seeds |
| --- | --- | --- |
| A lost state was sent again after 25 rounds, and the wait ends after 8 | Ask each neighbor until its state arrives; allow a burst of five | 123, 320 |
| A majority restarted without its last cycles, and one holder's lead was not clear | A bounded step toward the newest answer | 124, 146 |
| The holder was not a neighbor | The first hop ends its wait early, and passes the lead on | 2032 |
| Holders learned on while a majority joined with their earlier answer, and were then outvoted | Skip the sums that most neighbors missed | 596, 604, 609, 617, 1013 |
| The first agreed time discarded the windows after the join had aligned their ages | Align again | 7, 519, 545, with the next |
| With late labels, a joiner lacks the intercept's errors during the open windows (0.38 against a step of 0.02) | Assume an error of a half there, and measure no exposure | 405 |
| A wiped learner published with a round that no member had confirmed | Wait for a neighbor or an exhausted member | 406 |

## The bounded step

A single neighbor can lie, so the design adopts from one only into a deficient state. But a rollback
by one cycle looks like a crash, and only the holder has that cycle. A step of at most 0.08 per weight
copies most honest cycles exactly. It is taken only if no majority answered at once, so a liar cannot
use it on an ordinary restart.

Rejected without a run: a bound of one posterior deviation per weight, which in a young model is
several logits per row; and a bound on the exposure-weighted norm, which leaves rare merchants unbounded.

An idle alliance gains nothing, so its states had equal information and no order. Each cycle now adds
0.01 at the shortest half-life.

## Wrong guesses

- Adopting the better informed of two unequal sources repaired most of seed 424, but gives one liar
  the victory over an honest source. A lead now excludes other votes only if two votes have it.
- Not measuring exposures in the windows that were open at a join repaired only seed 405. The ages
  that the join had set were being reset a cycle later.
- Requiring an agreed time after a wipe kept a learner beside exhausted members from ever scoring.
- Skipping those windows entirely would lose every long window in a rolling restart, so it was not tried.
