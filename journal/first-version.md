# The first version after an upgrade

**Not in the product.** This is part of the patch of [certified versions](certified-versions.md).

## The problem

Releases up to 0.5.0 store a state without a proof. Members stop that release at different times, so no two states need be near each other, and
a committee signs only what is near its own. The merge ordered such states by their information.

## The design

`learning/inheritance.py` has the rules, and `docs/concepts/algorithm.md` states them. Only a state's date remains of its information.

| Rule | Without it |
| --- | --- |
| A signer refuses a state that is over eight cycles older than its own, or than two neighbors'. | The median member's state wins, and what the last members learned is lost. One neighbor would let a liar choose the model. |
| Tolerances double once per `min(members, 64) / 4` stalled epochs. | With a doubling per epoch, the newest honest member of 64 is drawn after about 16 epochs, and a liar passes with any content long before. This is argued, not measured. |
| The doubling applies to every first version. | Two members never agreed if one had restarted before the first version: loading its snapshot changed its calibration. That load is now skipped too. |
| Stopped members count as missing, unless the own state is under 16 cycles old. | A pair that upgraded early certified its old state as a reduced committee, and the stopped majority adopted it. |
| The upgraded members wait, for up to 6 hours, while the old release dials. | Members that leave one by one cause no pause, so both releases trained. In a test with five real learners, the last two fell from a gain share of 0.66 to 0 at their upgrade. |
| A member without a state waits for the old release too, and a holder refuses a reduced version that lacks more cycles than it has trained. | Two new members certified an empty model as a reduced committee, and three founders adopted it. |
| Each version carries the first one's date. | After a heal, the age share started from 0. |

The rows of early members now wait, and are shared later. With the merge, a pair trained on them, and its model was then discarded.

## Rejected

- **Witnesses:** an older member signs once over a tenth of the members have signed. If members stop minutes apart, no state has such witnesses.
- **The date as the header's height.** A reduced first version would claim a height that nobody has proved.
- **Relaxing the date with the tolerances.** Two older members and one newer then race, and the older state wins two times in three.
- **Always waiting for stopped members.** It delayed by 6 minutes a pair whose state was seconds old.

## A sole holder

Most members have no stored model, and one announces a trained state without a certificate. That is a sole survivor of 0.5.0, or a liar in a new
alliance, and the others receive the same frames in both runs. The alliance file tells them apart: this release founds alliances with `has_only_versions`,
and those accept no inherited state. Older alliances follow a sole holder, as the merge did, so a liar can choose their first version while most members have no model and no certificate is in reach.

**Open.** If the members without a model certify an empty version before they meet a holder, the holder adopts it.

The rows that waited enter after the newest state, and move it if they differ. The merge discarded those rows.
