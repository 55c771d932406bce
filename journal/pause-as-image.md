# A pause kept the open sums

A reader who rewrote the proof found that two of its steps disagreed. The instants treated a pause as a possible memory image, but the sums did not: only a jump of the wall clocks discarded them.
An image whose monotonic clock advances too sees a pause. It released 17 of the 17 windows of a row that its original had released, with new noise, and shared a deferred row again.

| Option | Verdict |
| --- | --- |
| State it as a limit, beside two copies that never meet | It takes one fault, and the manual promised safety once the gap is detected. |
| Keep the sums if a link stayed open | A dishonest neighbor can [keep both states of a link](later-instants.md#ranges-from-before-a-pause). |
| **A pause discards what a crash discards** | Chosen. It also deletes the separate rule for holds that a pause missed. |

The cost: a pause of over 3.4 s loses the open windows and the deferred rows, which are counted. Tests: `tests/core/test_resumed_images.py`.
