"""Counts the members that release into this learner's part of the network.

The count is in the status, and a rise starts a recovery in `learning.state_exchange`.
The roster is split into pages of a fixed size. In each epoch, the learners flood a bitmap of one
page, so a larger roster refreshes the count less often and costs no more per round.
"""

from collections.abc import Iterable

from meshwell.gossip.link import Link
from meshwell.gossip.wire import REACHABILITY_BYTES

PAGE_SLOT_COUNT = 8 * (REACHABILITY_BYTES - 1)  # The first byte is the page index.
EPOCH_ROUND_COUNT = 24  # about four times the overlay's diameter at 1,000 members


class Reachability:
    def __init__(self, own_slot: int) -> None:
        self._own_page, bit_index = divmod(own_slot, PAGE_SLOT_COUNT)
        self._own_bit = 1 << bit_index
        self._peer_bitmaps: list[int] = []  # by page, the other members of the roster
        self._completed_bitmaps: dict[int, int] = {}  # by page, from its last epoch
        self._epoch = self._page = self._bitmap = 0
        self._encoded = bytes(REACHABILITY_BYTES)
        self._has_released = False  # in this epoch

    def set_roster(self, slots: list[int]) -> None:
        self._peer_bitmaps = [0] * (max(slots) // PAGE_SLOT_COUNT + 1)
        for slot in slots:
            self._peer_bitmaps[slot // PAGE_SLOT_COUNT] |= 1 << slot % PAGE_SLOT_COUNT
        self._peer_bitmaps[self._own_page] &= ~self._own_bit

    def advance_round(
        self, schedule_round: int, is_releasing: bool, links: Iterable[Link]
    ) -> bytes:
        """Merge the newest frames of `links`, and return this round's `Frame.reachability`."""
        epoch = schedule_round // EPOCH_ROUND_COUNT
        if epoch != self._epoch:
            self._completed_bitmaps[self._page] = self._bitmap
            self._epoch, self._page, self._bitmap = epoch, epoch % len(self._peer_bitmaps), 0
            self._has_released = False
            self._add_members(0)
        if is_releasing and not self._has_released:
            self._has_released = True
            self._add_members(self._own_bit * (self._page == self._own_page))
        for link in links:
            frame = link.frame
            if (
                frame.reachability != self._encoded  # They are equal once the flood has ended.
                and frame.schedule_round // EPOCH_ROUND_COUNT == epoch
                and frame.reachability[0] == self._page
            ):
                self._add_members(int.from_bytes(frame.reachability, "little") >> 8)
        return self._encoded

    def count_members(self) -> int:
        """Return the number of reachable members, including this one."""
        bitmaps = dict(self._completed_bitmaps)
        bitmaps[self._page] = bitmaps.get(self._page, 0) | self._bitmap
        return 1 + sum(
            (bitmaps.get(page, 0) & peer_bitmap).bit_count()
            for page, peer_bitmap in enumerate(self._peer_bitmaps)
        )

    def _add_members(self, bitmap: int) -> None:
        self._bitmap |= bitmap
        self._encoded = (self._bitmap << 8 | self._page).to_bytes(REACHABILITY_BYTES, "little")
