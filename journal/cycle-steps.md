# Spreading a cycle over its rounds

## Problem

In 0.3.0 a cycle's first round did everything: the update, the plan, the snapshot, the admission of
rows and the closing of windows. It cost 2.4 times the mean round, in all learners of a host at once.
The round and the cycle together took about half of a learner's CPU time.

## Method

Variants ran as real learners side by side on one busy 32-core virtual machine, 12 to 21 each, at 300
rows per round, with thread-CPU timers around each stage. Only figures of one run compare. A step's
mean is noisy by about 0.3 ms, because a refit of the local model costs as much as 20 rounds.

## The burst

| Change | Costliest step over the mean | The costliest step |
| --- | --- | --- |
| 0.3.0 | 2.4 | 0 |
| The stages in steps 0, 1, 2, 3, 5 and 6 | 1.59 | 6, in which every learner started its refits |
| Refits in a random step; half of the members update in step 2 | 1.18, 1.23, 1.30 | 0 or 6 |
| Checkpoints and segment writes in that random step too | 1.16, 1.27: no gain resolved | 0 or 6 |
| Half of the members admit rows in step 5 | 1.34 | 0 |
| The open windows' counts advance in step 6 | 1.17, 1.20 | 0 |

Spreading costs about 0.15 ms per round on the main thread, of 3.2, because NumPy is now cold in five
wake-ups instead of two. The kernels below repay that.

Rows were already summed at the weights of the previous cycle's plan, so they get no older weights.
The snapshot is three rounds later, and rows enter one or two rounds earlier. Only the couplings lag by
a cycle: a window closes by the plan that was made before the last average was applied. For the same
reason, when an intercept is reset, the average that is in flight must be dropped too.

Gain share, `simulate --members 32 --epsilon 20 --rounds 1500`, with the first change alone:

| Seed | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.954 | 0.951 | 0.952 | 0.915 | 0.953 | 0.948 | 0.945 |
| After | 0.951 | 0.956 | 0.959 | 0.923 | 0.951 | 0.948 | 0.948 |

Moving the admission also moved the reading of the clocks away from the closing of windows. A resumed
memory image could then have closed a window that another process had released, so step 0 checks for a
jump by itself.

The new timing exposed two flaws that the old one had passed by chance. With a base rate 100 times too
low, the intercept's first curvature was rounded to code 0, and its exposure collapsed; the old timing
did that on one other seed of four. The members' minimum weight fixed it. And a member that skips one
cycle's sums after a heal keeps other totals in `CommonErrors`, which once made two halves of an alliance
differ by 0.2 in one weight for ten cycles. That remains.

## Cold code

Microseconds per round, in a learner of about 4,000:

| Change | Before | After |
| --- | --- | --- |
| A neighbor's indexes are checked and widened by `_indexes` | 176 | 108 |
| `_system.receive_bytes`, which raises nothing for an empty socket, and no generator of frames | 307 | 271 |
| `_system.set_timer` instead of `ctypes` | 109 | 76 |
| Frames are built without generators and comprehensions | 64 | 54 |
| An aligned phase is checked once per vote | 69 | 61 |
| The plan in `_planning` (from separate runs) | 113 | 27 |
| The merge in `_averaging.merge_parts` (from separate runs) | 92 | 62 |

One plan of 20,000 parameters after a sleep of 50 ms takes 260 µs, against 870 in NumPy. The first
kernel took 1,230: GCC left two loops scalar until it got `-fno-trapping-math`, which changes no result.

Planning only the changed parameters was not built. It would still make about 40 cold NumPy calls, which
were estimated to cost more than the kernel. Its stale couplings would also differ between members, who must
close the same windows.

## The first 200 rounds

A young alliance closes up to 2,500 windows per cycle, so it sends twice the later bytes. In the simulator,
24 members sent 27.3 kB per round in 0.3.0, and 29.0 now. The difference is the plan's lag: the youngest
coupling lasts one cycle longer. Planning for `cycle + 1` gave 27.5 kB. It was not kept, because the
recovery from a base rate 100 times too high then fell from 0.76 to 0.50 of the undisturbed gain share on
seed 3, although it rose from 0.54 to 0.59 on seed 4. With that change, real learners took 4.5 ms per round
beside 4.3 for 0.3.0, and 4.3 without refits. The costliest step was 1.20 times the mean, against 2.46.

## What remains

Before refits became rarer, a learner took 1.5 times the CPU time of 0.2.0's beside it, in its first 90 s. The target of 1.1 is missed.
Of 4,200 µs, the links take 460 in TLS and system calls, the plain round's Python 550, and the mixing
kernel 70. The cycle takes 800, in 16 stages of which none exceeds 100. The rest is the request, the
disk and the refits. Step 0's NumPy stages take 230, and the update 200; they are the next kernels.
