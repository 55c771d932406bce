"""The codes that a new alliance declares for its small fields. Its alliance file has a copy.

Each entry has the spellings of one value. No two letters or entry modes share an entry, because
their meanings differ between card networks.
"""

from pathlib import Path
from string import ascii_uppercase

Codes = tuple[tuple[int | str, ...], ...]


def _parse_entries(text: str) -> Codes:
    """Semicolons separate entries, and commas spellings. A space also stands for _, - and none."""
    entries = []
    for entry in text.split(";"):
        words = [word.strip() for word in entry.split(",")]
        spellings = (word.replace(" ", mark) for word in words for mark in (" ", "_", "-", ""))
        entries.append(tuple(int(x) if x.isdigit() else x for x in dict.fromkeys(spellings)))
    return tuple(entries)


def _add_other_letters(entries: Codes) -> Codes:
    used_codes = set().union(*entries)
    return (*entries, *((letter,) for letter in ascii_uppercase if letter not in used_codes))


def _add_pin_digits(entries: Codes) -> Codes:
    """Add each mode with a third digit, the terminal's PIN capability, and with a 0 after that.

    In a numeric column, 010 and 090 equal the modes 10 and 90. The three-digit spellings of such
    modes get their own entry, which keeps 010 and 100 apart. Numbers below 50 may be a member's own
    codes, and stay distinct.
    """
    modes = {mode for mode, *_ in entries if isinstance(mode, int)}
    spellings = {mode: tuple(10 * mode + digit for digit in (0, 1, 2, 3, 8)) for mode in modes}
    ambiguous_modes = sorted(modes.intersection(set().union(*spellings.values())))
    own_entries = tuple(spellings[mode] for mode in ambiguous_modes)
    used_codes = modes.union(range(50), *own_entries)

    def list_new_codes(mode: int | str) -> list[int]:
        codes = spellings[mode] if isinstance(mode, int) else ()
        return [code for code in (*codes, *(10 * x for x in codes)) if code not in used_codes]

    return (*((*entry, *list_new_codes(entry[0])) for entry in entries), *own_entries)


# The numbers are the point-of-service entry modes of ISO 8583.
_ENTRY_MODE_NAMES = _parse_entries(
    """1, manual, manual entry, keyed, key entered; 2; 3, bar code; 4, ocr;
    5, chip, emv, icc, contact chip, dip; 6; 7, contactless, nfc, tap; 9;
    10, credential on file, card on file, cof; 79; 80, fallback; 81, e commerce, ecom, online,
    internet, web; 82; 90, swipe, swiped, mag stripe, magnetic stripe; 91; 95; recurring;
    moto, mail order, phone order; atm; wallet, digital wallet; in app; qr, qr code;
    card present; card not present, cnp; other"""
)
ENTRY_MODES = _add_other_letters(_add_pin_digits(_ENTRY_MODE_NAMES))
# The codes of two characters are Visa's product ids.
_CARD_PRODUCT_NAMES = _parse_entries(
    """debit; credit; pre paid; charge; atm; gift; business; corporate; commercial; purchasing;
    fleet; consumer; secured; virtual; classic; standard; gold; platinum; titanium; signature;
    infinite; world; world elite; rewards; electron; maestro; other; G1; G2; G3; G4; G5; I1; I2; J3;
    K1; N1; N2; Q1; Q2; Q3; Q4; Q5; Q6; S1; S2; S3; S4; S5; S6; AX; DI; DN; JC"""
)
CARD_PRODUCTS = _add_other_letters(_CARD_PRODUCT_NAMES)
_MATCH_WORDS = "match, matched, matches, pass, passed, correct, valid, verified, success"
_MISMATCH_WORDS = """mismatch, mismatched, no match, not matched, unmatched, does not match, fail,
    failed, failure, incorrect"""
_CVV_RESULT_NAMES = _parse_entries(
    f"""M, {_MATCH_WORDS}; N, {_MISMATCH_WORDS}; invalid; not verified; approved; declined;
    not processed, not checked, unchecked; not provided, not present, absent;
    unavailable, unsupported, not supported; error; other"""
)
CVV_RESULTS = _add_other_letters(_CVV_RESULT_NAMES)
_AVS_RESULT_NAMES = _parse_entries(
    f"""Y, {_MATCH_WORDS}, full, full match, exact, exact match; N, {_MISMATCH_WORDS}; invalid;
    not verified; approved; declined;
    partial, partial match; Z, zip, zip only, zip match, postal, postal match;
    A, address, address only, address match, street; not processed, not checked, unchecked;
    not provided, not present, absent; U, unavailable; unsupported, not supported; R, retry; error;
    other"""
)
AVS_RESULTS = _add_other_letters(_AVS_RESULT_NAMES)
DEVICE_TYPES = _parse_entries(
    """pos, point of sale, terminal; mpos; atm; kiosk; fuel pump, afd; mobile, phone, smart phone;
    tablet; desktop, computer, pc; laptop; web, browser; app, mobile app; wearable, watch; ivr;
    ios; iphone; ipad; android; windows; mac os, mac; linux; chrome os; other"""
)


def _list_regions(country: str, text: str) -> Codes:
    entries = _parse_entries(text)
    return tuple((code, f"{country}-{code}", *names) for code, *names in entries)


REGIONS = _list_regions(
    "US",
    """AL, Alabama; AK, Alaska; AZ, Arizona; AR, Arkansas; CA, California; CO, Colorado;
    CT, Connecticut; DE, Delaware; DC, District of Columbia; FL, Florida; GA, Georgia; HI, Hawaii;
    ID, Idaho; IL, Illinois; IN, Indiana; IA, Iowa; KS, Kansas; KY, Kentucky; LA, Louisiana;
    ME, Maine; MD, Maryland; MA, Massachusetts; MI, Michigan; MN, Minnesota; MS, Mississippi;
    MO, Missouri; MT, Montana; NE, Nebraska; NV, Nevada; NH, New Hampshire; NJ, New Jersey;
    NM, New Mexico; NY, New York; NC, North Carolina; ND, North Dakota; OH, Ohio; OK, Oklahoma;
    OR, Oregon; PA, Pennsylvania; RI, Rhode Island; SC, South Carolina; SD, South Dakota;
    TN, Tennessee; TX, Texas; UT, Utah; VT, Vermont; VA, Virginia; WA, Washington;
    WV, West Virginia; WI, Wisconsin; WY, Wyoming; AS, American Samoa; GU, Guam;
    MP, Northern Mariana Islands; PR, Puerto Rico; VI, Virgin Islands; AA; AE; AP""",
) + _list_regions(
    "CA",
    """AB, Alberta; BC, British Columbia; MB, Manitoba; NB, New Brunswick;
    NL, Newfoundland and Labrador; NS, Nova Scotia; NT, Northwest Territories; NU, Nunavut;
    ON, Ontario; PE, Prince Edward Island; QC, Quebec; SK, Saskatchewan; YT, Yukon""",
)

# The codes from 3000 to 3999 name single airlines, car rental agencies and hotels.
MERCHANT_CATEGORIES: tuple[int | tuple[int, ...], ...] = (
    (4511, *range(3000, 3351)),
    (7512, *range(3351, 3501)),
    (7011, *range(3501, 4000)),
    *map(
        int,
        """742 763 780 1520 1711 1731 1740 1750 1761 1771 1799 2741 2791 2842 4011 4111 4112 4119
        4121 4131 4214 4215 4225 4411 4457 4468 4582 4722 4784 4789 4812 4813 4814 4816 4821 4829
        4899 4900 5013 5021 5039 5044 5045 5046 5047 5051 5065 5072 5074 5085 5094 5099 5111 5122
        5131 5137 5139 5169 5172 5192 5193 5198 5199 5200 5211 5231 5251 5261 5262 5271 5300 5309
        5310 5311 5331 5399 5411 5422 5441 5451 5462 5499 5511 5521 5531 5532 5533 5541 5542 5551
        5552 5561 5571 5592 5598 5599 5611 5621 5631 5641 5651 5655 5661 5681 5691 5697 5698 5699
        5712 5713 5714 5718 5719 5722 5732 5733 5734 5735 5811 5812 5813 5814 5815 5816 5817 5818
        5912 5921 5931 5932 5933 5935 5937 5940 5941 5942 5943 5944 5945 5946 5947 5948 5949 5950
        5960 5962 5963 5964 5965 5966 5967 5968 5969 5970 5971 5972 5973 5975 5976 5977 5978 5983
        5992 5993 5994 5995 5996 5997 5998 5999 6010 6011 6012 6050 6051 6211 6300 6513 6532 6533
        6536 6537 6538 6540 7012 7032 7033 7210 7211 7216 7217 7221 7230 7251 7261 7273 7276 7277
        7278 7296 7297 7298 7299 7311 7321 7322 7333 7338 7339 7342 7349 7361 7372 7375 7379 7392
        7393 7394 7395 7399 7513 7519 7523 7531 7534 7535 7538 7542 7549 7622 7623 7629 7631 7641
        7692 7699 7800 7801 7802 7829 7832 7841 7911 7922 7929 7932 7933 7941 7991 7992 7993 7994
        7995 7996 7997 7998 7999 8011 8021 8031 8041 8042 8043 8049 8050 8062 8071 8099 8111 8211
        8220 8241 8244 8249 8299 8351 8398 8641 8651 8661 8675 8699 8734 8911 8931 8999 9211 9222
        9223 9311 9399 9402 9405 9406 9950""".split(),  # noqa: SIM905
    ),
)


def read_countries() -> list[tuple[int, list[str]]]:
    """Return the number and the names of each country of ISO 3166-1."""
    lines = Path(__file__).with_name("countries.tsv").read_text("utf-8").splitlines()
    return [(int(digits), names) for digits, *names in (line.split("\t") for line in lines)]
