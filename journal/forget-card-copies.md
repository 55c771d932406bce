# `forget --card` missed copies, and erased another transaction

An independent tester found both.

**A missed copy.** With `has_late_reports = false`, an overlapping export sent an erased card's rows again. They returned to the local model's sample, but a second `forget --card` found nothing
and exited with 0. The card history dropped every copy that only states a label, and it alone links a card to its ids. A card that only a later copy named was missed likewise.

Such a copy is now stored with `UNUSED_SOURCE`. No fit or index reads it, because its values could predict its label. Keeping erased ids out of the sample was rejected: it needs a list of them,
and would not find the card of a later copy. The cost is 79 bytes of disk for each such copy, so a feed that sends every row twice with `card_id` doubles the card history's files.

**Another transaction.** A row without a card has the keyed hash of its id in the place of the card's. So `forget --card 7` also erased a card-less transaction with the id 7.
`Eraser._find_cards` now requires `has_card`.

**Test.** `tests/local_features/test_erasure.py`.
