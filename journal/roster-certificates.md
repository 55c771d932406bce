# Certificates across roster changes, and the draw seed

**Not in the product.** This is part of the patch of [certified versions](certified-versions.md).

## New members that outnumber the signers

A certificate is checked against the present roster. After three founders admitted four members, its three signatures were no majority. The
new members certified an empty model, and the founders paused until that had passed their height. Eight of the twelve first cases in
`tests/core/test_roster_changes.py` failed. A tester found the same with one valid signer: a founder leaves as two join, or the only other signer loses its key.

| Option | Result |
| --- | --- |
| Accept over a tenth of the roster, if they are a majority of the slots up to the last signer | Chosen, for alliance versions above 1. Two colluders of under 20 could already sign as a reduced committee. |
| Only for a learner without a version, or a stalled one | New members that start before the founders apply the file have a version of their own, and train. |
| Record the earlier roster's size in the file | Several quick versions hide it, and 0.5.0 would refuse every changed file. |
| A majority of the first slots alone | Founders' slots follow their ids, so liars can choose the first ones. |
| Count former members fully | Departed founders could sign forever. They now only supply the second signature, also of a reduced committee. Without that, two members deadlocked after one of two signers had left. |

A lost key stays in the file as `replaced_certificates`, and verifies fetched certificates but no ballot. A rotated key does not stay, because the new key signs versions before the old one is withdrawn.

**Open.** New members cannot verify signers that are at most a tenth of the new roster. A certificate has 37 signatures, so that also happens if a roster of over 370 more than doubles at once.

## The draw seed

The alliance id is a hash of the founders' cards, so founders cannot choose their ranks. Later slots are sequential, and their ranks could be computed ahead, so
applicants could time their cards. A seed closes that, and is needed only beyond 64 members. Files of 0.5.0 have none, and their slots were assigned before any draw existed.

The file stores the seed's text, not a hash of it, so that members see it in `alliance diff`. A builder that chose the seed could try many, so it must be a public value.
A seed from the whole roster needs no option, but each new file would replace the whole committee.
