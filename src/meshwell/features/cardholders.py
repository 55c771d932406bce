"""Finds columns that identify a cardholder.

Privacy is per transaction. A parameter that belongs to one card sums many of them, so the public
snapshot would show other members whether that card had fraud.
"""

import re
import unicodedata
from collections.abc import Iterable, Mapping
from itertools import accumulate, islice

from meshwell.features.errors import FeatureSpecError, format_value
from meshwell.features.spec import FeatureSpec
from meshwell.features.spelling import unwrap_text_cell

MAX_SAMPLE_SIZE = 200
MIN_MATCHING_SHARE = 0.5  # A random number has a valid check digit with probability 0.1.
MIN_MERCHANT_MATCH_COUNT = 8
MAX_ANONYMOUS_CATEGORY_COUNT = 100  # More categories may be opaque tokens of cards.

# These match the words of a name, joined by single spaces.
_PERSON = (
    r"(?:card ?holder|holder|customer|cust|member|mbr|user|client|person|consumer|owner|payer"
    r"|sender|buyer|(?:credit ?|debit ?)?card|cc|account|acct|acc|device|session|cookie)"
)
_KEY = (
    r"(?:id|identifier|num|number|no|nbr|nr|token|hash|key|ref|uuid|guid|fingerprint"
    r"|last ?(?:four)?|suffix)"
)
_KEY_NAME_PATTERN = re.compile(
    rf"^(?!device){_PERSON}$|\b{_PERSON} ?{_KEY}(?: (?:{_KEY}|hashed|masked))?$|^name orig$"
    rf"|\b(?:[df]?pan|ccn|ssn|iban|passport|social security|tax id|national id)(?: {_KEY})?$"
)
_ATTRIBUTE_NAME_PATTERN = re.compile(
    rf"^(?:name|first|last|last four)$|\b(?:{_PERSON}|first|last|full|given|family|middle|sur|f|l)"
    r" ?name$|\bname on card$|\b(?:dob|birth ?(?:date|day)|date of birth|e ?mail|(?:tele)?phone"
    r"|mobile n\w+|street|addr|address|address line|ip|imei|lat|latitude|lon|long|lng|longitude"
    rf"|licen[cs]e)(?: {_KEY})?$"
    rf"|\b(?:{_PERSON}|home|billing|shipping) ?(?:zip|post(?:al)?) ?(?:code)?$"
)
_MERCHANT_NAME_PATTERN = re.compile(
    r"\b(?:merch\w*|terminal\w*|term|store|shop|atm|pos|acquirer|acceptor|vendor|seller|retailer"
    r"|mid|tid)\b"
)
_PUBLIC_CODE_NAME_PATTERN = re.compile(r"\b(?:mcc|sic|bin|category|country|region|currency)\b")
_VALUE_PATTERNS = {
    "Social Security numbers": re.compile(r"\d{3}[- ]\d\d[- ]\d{4}"),
    "masked card numbers": re.compile(r"(?i)[-\d ]{0,10}(?:[*x][- ]?){4,}\d{4}"),
    "email addresses": re.compile(r"[^@\s]+@[^@\s]+\.\w+"),
    "bank account numbers": re.compile(r"[A-Z]{2}\d\d(?: ?[A-Z\d]){11,30}"),
    "IP addresses": re.compile(r"\d{1,3}(?:\.\d{1,3}){3}"),
    "phone numbers": re.compile(r"(?:\+?1[- .]?)?\(?\d{3}\)?[- .]\d{3}[- .]\d{4}"),
}
_CARD_NUMBER_PATTERN = re.compile(r"[2-6]\d{12,18}")


def split_words(name: str) -> str:
    spaced_name = re.sub("(?<=[a-z])(?=[A-Z])", " ", name).replace("#", " no")
    return " ".join(re.findall("[a-z]+", spaced_name.lower()))


def is_merchant_column(name: str) -> bool:
    return _MERCHANT_NAME_PATTERN.search(split_words(name)) is not None


def is_public_column(name: str) -> bool:
    """Return whether `name` explains many categories, as a merchant's attribute or a code list."""
    return is_merchant_column(name) or bool(_PUBLIC_CODE_NAME_PATTERN.search(split_words(name)))


def is_cardholder_key(name: str) -> bool:
    """Return whether `name` is that of a card's, an account's or a customer's identifier."""
    return not is_merchant_column(name) and _KEY_NAME_PATTERN.search(split_words(name)) is not None


def has_card_number(text: str) -> bool:
    """Return whether adjacent groups of digits in `text` are a card number, or start with one."""
    for number in re.findall(r"\d(?:[\W_]{0,3}\d){12,}", text):
        groups = re.findall(r"\d+", unicodedata.normalize("NFKC", number))
        for start in range(len(groups)):
            candidates = (x.lstrip("0") for x in accumulate(groups[start : start + 19]))
            if any(_is_card_number(x) or _is_card_number(x[:16]) for x in candidates):
                return True
    return False


def _is_card_number(digits: str) -> bool:
    """Check the first digit, the length and the Luhn check digit."""
    if not _CARD_NUMBER_PATTERN.fullmatch(digits):
        return False
    terms = (int(digit) * (1 + index % 2) for index, digit in enumerate(reversed(digits)))
    return sum(sum(divmod(term, 10)) for term in terms) % 10 == 0


def _find_reason(name: str, values: Iterable[object]) -> str | None:
    is_merchant = is_merchant_column(name)
    is_attribute = not is_merchant and _ATTRIBUTE_NAME_PATTERN.search(split_words(name))
    if is_attribute or is_cardholder_key(name):
        return "its name is that of a cardholder's identifier"
    sample = islice((value for value in values if value not in (None, "")), MAX_SAMPLE_SIZE)
    texts = {unwrap_text_cell(str(value)[:128].strip()) for value in sample}
    match_counts = {
        "card numbers": sum(_is_card_number(re.sub(r"^0+|[- ]|\.0$", "", x)) for x in texts)
    }
    for description, pattern in _VALUE_PATTERNS.items():
        if not is_merchant or description.startswith("Social"):  # A merchant can have the others.
            match_counts[description] = sum(bool(pattern.fullmatch(text)) for text in texts)
    min_count = MIN_MERCHANT_MATCH_COUNT if is_merchant else 1
    for description, count in match_counts.items():
        if count >= min_count and count > MIN_MATCHING_SHARE * len(texts):
            return f"its values are {description}"
    return None


def find_cardholder_columns(samples: Mapping[str, Iterable[object]]) -> dict[str, str]:
    """Return the reason for each column that identifies a cardholder by its name or its values."""
    reasons = {name: _find_reason(name, values) for name, values in samples.items()}
    return {name: reason for name, reason in reasons.items() if reason}


def describe_cardholder_columns(reasons: Mapping[str, str]) -> str:
    columns = ", ".join(f"{format_value(name)} ({reason})" for name, reason in reasons.items())
    return f"features identify a cardholder, whose fraud the snapshot would reveal: {columns}"


def check_cardholder_columns(spec: FeatureSpec) -> None:
    """Refuse a feature whose name identifies a cardholder."""
    if reasons := find_cardholder_columns(dict.fromkeys(spec.column_names, ())):
        raise FeatureSpecError(
            f"{describe_cardholder_columns(reasons)}. Remove them, or start the name with "
            "'merchant_' if a column describes the merchant"
        )
