"""Finds columns with a personal attribute by which a score must not discriminate."""

import re
from collections import Counter
from collections.abc import Mapping, Sequence

from meshwell.features.cardholders import split_words

MIN_MATCHING_SHARE = 0.5  # of a column's rows that are not empty

# These match the words of a name, joined by single spaces.
_NAME_PATTERN = re.compile(
    r"gender|\b(?:sex|sexe|sexo|geschlecht|(?:is ?)?(?:fe)?male|salutation|honorific|race|racial"
    r"|caste|skin colou?r|faith|creed|married|spouse|widowed|(?:civil|family|familial) status"
    r"|sexual|lgbt\w*|veteran|military|born|yob|senior|elderly|political|union member\w*"
    r"|national origin|(?:native|preferred) language|medical condition|health status)\b"
    r"|ethnic|religio|marital|nationality|citizen|immigra|disabilit|pregnan|birth"
    r"|^(?:cust(?:omer)?|cardholder|client|user)(?:age|sex|race)$"
)
_AGE_PATTERN = re.compile(r"\bage(?:group|band|range)?\b")
_OBJECT_AGE_PATTERN = re.compile(
    r"\b(?:account|acct|card|device|merchant|terminal|token|session|email|domain|password) age\b"
    r"|\bage of (?:account|card|device)\b"
)
_VALUES = frozenset(
    {
        *("male", "female", "man", "woman", "mr", "mrs", "ms", "miss"),
        *("married", "divorced", "widowed"),
        *("asian", "caucasian", "hispanic", "latino", "african american"),
        *("christian", "catholic", "protestant", "muslim", "jewish", "hindu", "buddhist"),
    }
)


def _has_protected_name(name: str) -> bool:
    words = split_words(name)
    is_age = _AGE_PATTERN.search(words) and not _OBJECT_AGE_PATTERN.search(words)
    return bool(is_age or _NAME_PATTERN.search(words))


def _has_protected_values(cells: Sequence[str]) -> bool:
    counts: Counter[str] = Counter()
    for cell, count in Counter(cells).items():
        counts[cell.strip(" .'\"").lower()] += count
    del counts[""]
    if {"m", "f"} <= counts.keys() <= {"m", "f", "u", "x", "o", "unknown", "other"}:
        return True
    matches = _VALUES & counts.keys()
    if len(matches) > 1:  # "single" and "white" have other meanings by themselves.
        matches |= {"single", "white", "black"}
    return sum(counts[value] for value in matches) > MIN_MATCHING_SHARE * counts.total()


def find_protected_columns(columns: Mapping[str, Sequence[str]]) -> dict[str, str]:
    """Return the reason for each column whose name or values are those of such an attribute."""
    return {
        name: "it may be a protected attribute, such as gender, age or ethnicity"
        for name, cells in columns.items()
        if _has_protected_name(name) or _has_protected_values(cells)
    }
