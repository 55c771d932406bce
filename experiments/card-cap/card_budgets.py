"""A durable budget per card, on the squared norm of all that the card ever adds to the sums.

journal/card-cap.md has the argument. The caller must `commit_charges` before it outputs any sum
that has a charged row, and must discard its open windows when `loss_count` has risen.
"""

import math
import sqlite3
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

NORM_LIMIT = 6.0  # in frauds of weight 1; the noise's deviation is NORM_LIMIT * z
SIDE_SHARE = 0.2  # of the squared limit, for positive gradients and curvatures
FIRST_TABLE_SHARE = 0.75  # The tables that follow losses get half of what remains, each.
MIN_FRAUD_NORM = 0.05  # A card that can afford less is closed.


class RowNorms(NamedTuple):
    """The norms of a row's nonnegative and nonpositive parts, under either label."""

    card_hash: int
    time_s: float  # of the transaction, also in its report
    side_norm: float  # an upper bound for both labels; 0 in a report
    fraud_norm: float  # if the row is a fraud; 0 in a transaction without a label
    is_fraud: bool


class Account(msgspec.Struct, array_like=True):
    spend: float = 0.0
    norm: float = 0.0  # the sum of the norms in the card's epoch
    previous_norm: float = 0.0  # and in the epoch before it

    def compute_affordable_norm(self, limit: float) -> float:
        open_norm = self.norm + self.previous_norm
        return math.sqrt(open_norm**2 + max(0.0, limit - self.spend)) - open_norm

    def charge_norm(self, norm: float) -> None:
        norm = float(norm)
        self.spend += norm * (norm + 2 * (self.norm + self.previous_norm))
        self.norm += norm


class Card(msgspec.Struct, array_like=True):
    side: Account = msgspec.field(default_factory=Account)
    fraud: Account = msgspec.field(default_factory=Account)
    epoch: int = 0
    closed_time_s: float = math.inf


def compute_table_share(loss_count: int) -> float:
    """The shares of all loss counts total 1."""
    return (1 - FIRST_TABLE_SHARE) / 2**loss_count if loss_count else FIRST_TABLE_SHARE


class CardBudgets:
    def __init__(self, path: Path, loss_count: int, window_count: int) -> None:
        """`loss_count` is the ledger's. A table with another one is of no use, and is emptied."""
        self._database = database = sqlite3.connect(path)
        database.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "CREATE TABLE IF NOT EXISTS cards (hash INTEGER PRIMARY KEY, state BLOB);"
            "CREATE TABLE IF NOT EXISTS header (loss_count, epoch);"
        )
        header = database.execute("SELECT * FROM header").fetchone()
        if header and header[0] > loss_count:
            raise ValueError(f"{path} has loss_count {header[0]}, above the ledger's {loss_count}")
        if not header or header[0] < loss_count:
            with database:
                database.execute("DELETE FROM cards")
                database.execute("DELETE FROM header")
                database.execute("INSERT INTO header VALUES (?, ?)", header := (loss_count, 0))
        self._epoch, self._is_window_open = header[1], np.ones(window_count, bool)
        self._limit = NORM_LIMIT**2 * compute_table_share(loss_count)
        self._changed_cards: dict[int, Card] = {}

    def charge_row(self, row: RowNorms) -> float:
        """Return the factor of all the row's terms. It does not depend on the row's label."""
        card = self._load_card(row.card_hash)
        if row.time_s >= card.closed_time_s:
            return 0.0
        side_norm = card.side.compute_affordable_norm(SIDE_SHARE * self._limit)
        fraud_norm = card.fraud.compute_affordable_norm((1 - SIDE_SHARE) * self._limit)
        if row.side_norm and (row.side_norm > side_norm or fraud_norm < MIN_FRAUD_NORM):
            card.closed_time_s = float(row.time_s)
            return 0.0
        scale = fraud_norm / row.fraud_norm if row.fraud_norm > fraud_norm else 1.0
        card.side.charge_norm(scale * row.side_norm)
        card.fraud.charge_norm(scale * row.fraud_norm * row.is_fraud)
        return scale

    def record_outputs(self, window_indexes: np.ndarray) -> None:
        """An epoch ends once every window has been output in it. A restart only lengthens it."""
        self._is_window_open[window_indexes] = False
        if not self._is_window_open.any():
            self._epoch, self._is_window_open[:] = self._epoch + 1, True

    def commit_charges(self) -> None:
        """Write in every cycle, so that the number of syncs depends on no row."""
        cards = [(key, msgspec.msgpack.encode(x)) for key, x in sorted(self._changed_cards.items())]
        with self._database:
            self._database.executemany("REPLACE INTO cards VALUES (?, ?)", cards)
            self._database.execute("REPLACE INTO header (rowid, loss_count, epoch) "
                "SELECT rowid, loss_count, ? FROM header", (self._epoch,))  # fmt: skip
        self._changed_cards.clear()

    def close(self) -> None:
        self._database.close()

    def _load_card(self, card_hash: int) -> Card:
        if (card := self._changed_cards.get(card_hash)) is None:
            query = "SELECT state FROM cards WHERE hash = ?"
            stored = self._database.execute(query, (card_hash,)).fetchone()
            card = msgspec.msgpack.decode(stored[0], type=Card) if stored else Card()
            self._changed_cards[card_hash] = card
        if card.epoch < self._epoch:
            for account in card.side, card.fraud:
                account.previous_norm = account.norm * (card.epoch + 1 == self._epoch)
                account.norm = 0.0
            card.epoch = self._epoch
        return card
