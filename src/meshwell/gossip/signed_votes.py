"""Signed votes on the time. A tally can name members that never voted, and these cannot.

During a ballot, each *voter* signs its time once per epoch, and every learner relays that once. A
vote has a rising serial number, so it cannot be replayed to a process that has seen a later one.
"""

import hashlib
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable

import msgspec

from meshwell.gossip.wire import MAX_SCHEDULE_ROUND, MAX_VOTE_COUNT, Vote

MAX_VOTER_COUNT = 64
MAX_FAILURE_COUNT = 8  # of invalid signatures, per link and epoch
VOTE_FORMAT = "meshwell-clock-vote/1"  # The keys' other messages start with other bytes.


def encode_vote(alliance_id: str, round_number: int, serial: int) -> bytes:
    return msgspec.msgpack.encode([VOTE_FORMAT, alliance_id, round_number, serial])


class SignedVotes:
    """Times are offsets, as in `TallySet`. `now_rounds` is on the monotonic clock."""

    def __init__(self, own_slot: int, tolerance_rounds: float, epoch_round_count: int) -> None:
        self._own_slot, self._tolerance_rounds = own_slot, tolerance_rounds
        self._epoch_round_count = epoch_round_count
        self.round_number = 0  # The ledger keeps it rising across restarts, and so the own serials.
        self._serials: dict[int, int] = {}  # the highest, by slot
        self._voter_slots: Collection[int] = ()
        self._is_sample = False
        # By slot and whether it is for the learner's schedule: the round, and its time of arrival.
        self._votes: dict[tuple[int, bool], tuple[int, float]] = {}
        self._unsent: list[Vote] = []
        self._failure_counts, self._failure_epoch = Counter[int](), 0.0

    def set_voters(
        self,
        alliance_id: str,
        slots: Collection[int],
        sign: Callable[[bytes], bytes] | None,
        verify: Callable[[int, bytes, bytes], bool],
    ) -> None:
        """`verify` takes a slot, a signature and a message. No member can choose to be a voter."""
        ranked = sorted(slots, key=lambda s: hashlib.sha256(f"{alliance_id} {s}".encode()).digest())
        self._voter_slots, self._is_sample = (
            set(ranked[:MAX_VOTER_COUNT]),
            len(slots) > MAX_VOTER_COUNT,
        )
        self._alliance_id, self._sign, self._verify = alliance_id, sign, verify

    def add_votes(
        self, sender_slot: int, votes: Iterable[Vote], now_rounds: float, schedule_offset: float
    ) -> None:
        if (epoch := now_rounds // self._epoch_round_count) != self._failure_epoch:
            self._failure_counts, self._failure_epoch = Counter(), epoch
        for vote in votes:
            is_current = vote.serial > self._serials.get(vote.slot, -1)
            if not is_current or self._failure_counts[sender_slot] >= MAX_FAILURE_COUNT:
                continue
            if key := self._find_open_key(vote.slot, vote.round, now_rounds, schedule_offset):
                message = encode_vote(self._alliance_id, vote.round, vote.serial)
                if self._verify(vote.slot, vote.signature, message):
                    self._record_vote(key, vote, now_rounds)
                else:
                    self._failure_counts[sender_slot] += 1

    def take_votes(
        self, now_rounds: float, schedule_offset: float, offset: float
    ) -> tuple[Vote, ...]:
        """Return the votes to send, with the learner's own for `offset` if that is due."""
        number = round(min(MAX_SCHEDULE_ROUND, max(-MAX_SCHEDULE_ROUND, now_rounds + offset)))
        key = self._find_open_key(self._own_slot, number, now_rounds, schedule_offset, 1)
        if key and self._sign:
            serial = max(self._serials.get(self._own_slot, 0) + 1, self.round_number)
            signature = self._sign(encode_vote(self._alliance_id, number, serial))
            self._record_vote(key, Vote(self._own_slot, number, serial, signature), now_rounds)
        votes, self._unsent = tuple(self._unsent[-MAX_VOTE_COUNT:]), []
        return votes

    def weigh_rival(self, offset: float, own_offset: float, now_rounds: float) -> tuple[bool, bool]:
        """Return whether the votes are consistent with a win of `offset`, and if they prove one."""
        slots = self._list_slots(offset, own_offset, now_rounds)
        own_slots = self._list_slots(own_offset, offset, now_rounds)
        count, margin = len(slots - own_slots), 1 + self._is_sample  # for the error of a sample
        return margin * count > len(own_slots), count > margin * (len(self._voter_slots) - count)

    def _find_open_key(
        self, slot: int, number: int, now_rounds: float, schedule_offset: float, share: float = 0.5
    ) -> tuple[int, bool] | None:
        """A voter has one vote for the schedule and one against, per `share` of an epoch."""
        if any(self._votes.get((slot, flag), [None])[0] == number for flag in (False, True)):
            return None
        key = slot, abs(number - now_rounds - schedule_offset) <= 1.5 * self._tolerance_rounds
        age_rounds = now_rounds - self._votes.get(key, (0, -math.inf))[1]
        is_open = slot in self._voter_slots and age_rounds > share * self._epoch_round_count - 0.5
        return key if is_open else None

    def _record_vote(self, key: tuple[int, bool], vote: Vote, now_rounds: float) -> None:
        self._votes[key], self._serials[vote.slot] = (vote.round, now_rounds), vote.serial
        self._unsent = [*self._unsent[-MAX_VOTE_COUNT:], vote]

    def _is_for(self, vote_offset: float, offset: float) -> bool:
        """The flood makes a vote late, on slow links by more than the tolerance."""
        return -self._tolerance_rounds / 2 <= offset - vote_offset <= 2 * self._epoch_round_count

    def _list_slots(self, offset: float, other_offset: float, now_rounds: float) -> set[int]:
        """A vote that can be for either time counts for the earlier one."""
        return {
            slot
            for (slot, _), (number, arrival_rounds) in self._votes.items()
            if now_rounds - arrival_rounds < 2 * self._epoch_round_count
            and self._is_for(number - arrival_rounds, offset)
            and not (other_offset < offset and self._is_for(number - arrival_rounds, other_offset))
        }
