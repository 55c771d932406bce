# After a long outage, a stale state counted as ahead

**Found by** an independent tester of the core.

**Symptom.** Two of five members returned after four half-lives of information, in which traffic had fallen 40-fold.
The other three adopted their model, and fell from a gain share of 0.80 to -0.44. A single one stayed frozen.

**Cause.** One gap decayed a stored state's information at most fourfold, while that of running members decays
without limit. The cap was there so that a wrong date could not make a trained state look empty.

**Fix.** A gap decays like running time. The residual information already keeps a trained state from looking empty.
In one run of the same case, no running member fell below 0.62 from 0.64, and all agreed.

**Test.** `tests/learning/test_long_outage.py`.
