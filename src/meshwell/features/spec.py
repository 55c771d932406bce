"""The feature specification: which columns an alliance reads and which parameters they own."""

import hashlib
import math
from itertools import pairwise
from pathlib import Path
from typing import Any, Literal

import msgspec

from meshwell.features import standard_codes
from meshwell.features.batch import CARD_COLUMN, ROW_COLUMNS
from meshwell.features.errors import FeatureSpecError
from meshwell.features.spelling import (
    CanonicalValue,
    DecimalMark,
    normalize_category,
    normalize_column_name,
)

# A version fixes the hash function and every spelling rule: changing either needs a new one.
LATEST_SPEC_VERSION = 2
MAX_PARAMETER_COUNT = 65_536
MAX_FIELD_COUNT = 128
MAX_APPENDED_PARAMETER_COUNT = 8_192  # Every learner accepts frames with this many more.
# The hash ends with a multiplication by this prime, so it must not divide a field's size.
HASH_STRIDE = 1_009
# A smaller single-column field keeps integer codes in order, so that they do not collide.
MAX_UNHASHED_SIZE = 1_000

FieldFormat = Literal["amount", "hour", "country", "entry_mode"]


class Field(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A column, or a cross of columns, that owns `size` consecutive parameters.

    `edges` makes a single column numeric, here and in every cross that names it. A numeric field
    has one parameter per bucket and by default one more for a missing value; with
    `size = len(edges) + 1` a missing value shares the first bucket.

    In a categorical field that is not hashed, a missing value has the last parameter. With
    `has_missing_parameter`, no other value shares it, and the field is not hashed at any size.

    Version 2 can declare the values of a single column, which also holds in crosses. `range` has
    the inclusive limits of a number or an integer code. `codes` has each category, as one spelling
    or several, and gives it a parameter. Other values are refused, unless a `size` leaves
    parameters for them. `format` selects built-in rules.

    Only `meshwell alliance build --base` sets `is_appended` and `refinement`. The latter counts the
    fields that give further `codes` to a column, whose first field stays as it is.
    """

    columns: tuple[str, ...]
    size: int | None = None
    edges: tuple[float, ...] = ()
    has_missing_parameter: bool = False
    range: tuple[int | float, int | float] | None = None
    codes: tuple[int | str | tuple[int | str, ...], ...] = ()
    format: FieldFormat | None = None
    is_appended: bool = False
    refinement: int = 0

    def __post_init__(self) -> None:
        if not self.columns or len(set(self.columns)) != len(self.columns):
            raise FeatureSpecError(f"columns {list(self.columns)} must be non-empty and distinct")
        if self.has_declared_values:
            self._validate_declaration()
        if self.edges:
            self._validate_numeric()
        elif self.codes:
            self._validate_codes()
        elif self.size is None or self.size < 2 or self.size % HASH_STRIDE == 0:
            raise FeatureSpecError(
                f"field {self.name!r} needs edges, or a size that is at least 2 and not a "
                f"multiple of {HASH_STRIDE}; got size {self.size}"
            )
        if self.refinement and not (self.codes and self.size == len(self.codes) + 2):
            raise FeatureSpecError(
                f"the refinement {self.name!r} needs codes, and a size of 2 more"
            )
        if self.has_missing_parameter and (self.edges or len(self.columns) > 1):
            raise FeatureSpecError(
                f"field {self.name!r} cannot set has_missing_parameter: it applies to one "
                "categorical column"
            )

    def _validate_declaration(self) -> None:
        if len(self.columns) > 1:
            raise FeatureSpecError(f"the cross {self.name!r} cannot have a range, codes or format")
        if self.range and not -math.inf < self.range[0] <= self.range[1] < math.inf:
            raise FeatureSpecError(f"range of {self.name!r} must be finite and increasing")
        is_code_list = bool(self.codes) or self.format not in (None, "amount")
        # With a size, `codes` only assigns parameters, and a range or a format decides validity.
        is_refined = bool(self.size and self.codes and self.format not in ("amount", "hour"))
        declaration_count = sum(map(bool, (self.edges, self.range, self.codes, self.format)))
        if is_code_list and declaration_count > 1 + is_refined:
            raise FeatureSpecError(
                f"field {self.name!r} can have only one of edges, range, codes and format"
            )
        if self.format == "amount" and (self.size or not self.edges):
            raise FeatureSpecError(f"the amount {self.name!r} needs edges and no size")

    def _validate_codes(self) -> None:
        values = self.index_codes()
        if self.size is not None and self.size < len(self.codes) + 2:
            raise FeatureSpecError(
                f"size of {self.name!r} must be at least {len(self.codes) + 2}: its codes, one "
                "other value and a missing value"
            )
        if self.range or self.format == "country":
            low, high = self.range or (0, 999)
            if not all(isinstance(value, int) and low <= value <= high for value in values):
                raise FeatureSpecError(
                    f"codes of {self.name!r} must be integers from {low:g} to {high:g}"
                )

    def index_codes(self) -> dict[CanonicalValue, int]:
        """Map the canonical value of each spelling in `codes` to the index of its entry."""
        indexes: dict[CanonicalValue, int] = {}
        for index, entry in enumerate(self.codes):
            for code in entry if isinstance(entry, tuple) else (entry,):
                try:
                    value = normalize_category(code, DecimalMark.POINT)
                except ValueError as error:
                    raise FeatureSpecError(f"code {code!r} of {self.name!r}: {error}") from None
                if value is None or indexes.setdefault(value, index) != index:
                    raise FeatureSpecError(
                        f"code {code!r} of {self.name!r} is used twice or marks a missing value"
                    )
        return indexes

    def _validate_numeric(self) -> None:
        if len(self.columns) != 1:
            raise FeatureSpecError(f"field {self.name!r} is a cross and cannot have edges")
        if not all(low < high for low, high in pairwise((-math.inf, *self.edges, math.inf))):
            raise FeatureSpecError(f"edges of {self.name!r} must be finite and increasing")
        bucket_count = len(self.edges) + 1
        if self.size not in (None, bucket_count, bucket_count + 1):
            raise FeatureSpecError(
                f"size of {self.name!r} must be {bucket_count} or {bucket_count + 1}, "
                f"got {self.size}"
            )

    @property
    def name(self) -> str:
        return "*".join(self.columns) + (f"+{self.refinement}" if self.refinement else "")

    @property
    def has_declared_values(self) -> bool:
        return bool(self.range or self.codes or self.format)

    @property
    def is_hashed(self) -> bool:
        if self.edges or self.codes or self.has_missing_parameter:
            return False
        return len(self.columns) > 1 or self.parameter_count > MAX_UNHASHED_SIZE

    @property
    def parameter_count(self) -> int:
        if self.codes:
            return self.size or len(self.codes) + 1
        return self.size or len(self.edges) + 2 + (self.format == "amount")

    @property
    def modulus(self) -> int:
        """Undeclared values share this many first parameters. It is 0 in a hashed field."""
        if self.codes and self.size:
            return self.size - len(self.codes) - 1
        return 0 if self.is_hashed else self.parameter_count - self.has_missing_parameter

    @property
    def is_small(self) -> bool:
        """Whether it is meant for a short list of categories, of which two can still collide."""
        is_closed = bool(self.edges or self.refinement or (self.codes and not self.size))
        return not is_closed and 0 < self.modulus <= MAX_UNHASHED_SIZE


class FeatureSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Maps rows to parameters. Field 0 is the bias; `fields` follow it in order.

    A column in `optional_columns` may be absent from the input, and then counts as missing.
    An alliance file that states no `version` predates version 2, and keeps its mapping.
    """

    label_column: str
    fields: tuple[Field, ...]
    optional_columns: tuple[str, ...] = ()
    version: int = 1

    def __post_init__(self) -> None:
        if not 1 <= self.version <= LATEST_SPEC_VERSION:
            raise FeatureSpecError(
                f"feature specification version is {self.version}, "
                f"expected 1 to {LATEST_SPEC_VERSION}"
            )
        if self.version == 1 and any(field.has_declared_values for field in self.fields):
            raise FeatureSpecError("range, codes and format need `version = 2`")
        if not 1 <= len(self.fields) < MAX_FIELD_COUNT:
            raise FeatureSpecError(
                f"expected 1 to {MAX_FIELD_COUNT - 1} fields, got {len(self.fields)}"
            )
        if self.parameter_count > MAX_PARAMETER_COUNT:
            raise FeatureSpecError(
                f"fields have {self.parameter_count} parameters; the limit is {MAX_PARAMETER_COUNT}"
            )
        for name in set(ROW_COLUMNS).intersection(self.column_names) if self.version > 1 else ():
            raise FeatureSpecError(f"column name {name!r} is reserved and cannot be a feature")
        require_distinct_names("field", self.field_names[1:])
        require_distinct_names("column", (*self.column_names, self.label_column))
        for name in self.optional_columns:
            if name not in self.column_names:
                raise FeatureSpecError(f"optional column {name!r} is not in any field")

    @property
    def field_names(self) -> tuple[str, ...]:
        return ("bias", *(field.name for field in self.fields))

    @property
    def field_sizes(self) -> tuple[int, ...]:
        return (1, *(field.parameter_count for field in self.fields))

    @property
    def parameter_count(self) -> int:
        return sum(self.field_sizes)

    @property
    def column_names(self) -> tuple[str, ...]:
        """The input columns in order of first use, without the label."""
        return tuple(dict.fromkeys(name for field in self.fields for name in field.columns))

    @property
    def founding_field_count(self) -> int:
        """With the bias. Digests of rows cover only these fields, so they outlast any version."""
        return 1 + sum(not field.is_appended for field in self.fields)

    def list_hashes(self) -> dict[str, int]:
        """Map the hash that each earlier version may have had to its number of fields."""
        counts = range(self.founding_field_count, len(self.field_sizes) + 1)
        return {self.compute_hash(count): count for count in counts}

    def compute_hash(self, field_count: int = MAX_FIELD_COUNT) -> str:
        """Return a SHA-256 digest of everything that determines a row's indexes."""
        fields = [
            (field.columns, field.parameter_count, [float(edge).hex() for edge in field.edges])
            + (("has_missing_parameter",) if field.has_missing_parameter else ())
            + (_describe_declaration(field) if field.has_declared_values else ())
            for field in self.fields[: field_count - 1]
        ]
        content = msgspec.json.encode((self.version, self.label_column, fields))
        return hashlib.sha256(content).hexdigest()


def _describe_declaration(field: Field) -> tuple[object, ...]:
    return [float(limit).hex() for limit in field.range or ()], field.codes, field.format


def require_distinct_names(kind: str, names: tuple[str, ...]) -> None:
    seen_names = {""}
    for name in names:
        normalized_name = normalize_column_name(name)
        if not name.isprintable() or '"' in name or "\\" in name:
            raise FeatureSpecError(
                f"{kind} name {name!r} has a control character, quotation mark or backslash"
            )
        if normalized_name in seen_names:
            raise FeatureSpecError(f"{kind} name {name!r} is empty or used twice")
        seen_names.add(normalized_name)


def list_standard_keys(spec: FeatureSpec) -> set[str]:
    """Return the keys that have a meaning of their own, and so are no feature under another name.

    Producers that follow the default specification of releases up to 0.3.0 send `txn_count_1h`.
    """
    return {*spec.column_names, spec.label_column, *ROW_COLUMNS, CARD_COLUMN, "txn_count_1h"}


def load_feature_spec(path: Path) -> FeatureSpec:
    """Read a specification from a TOML file. One that states no `version` has version 2."""
    try:
        document = msgspec.toml.decode(path.read_text("utf-8-sig"))
        return msgspec.convert({"version": 2} | document, FeatureSpec)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise FeatureSpecError(f"{path}: {error}") from error


def format_feature_spec(spec: FeatureSpec) -> str:
    """Return the TOML text that `load_feature_spec` reads, with each array on one line."""

    def format_table(table: dict[str, object]) -> str:
        return "".join(
            f"{key} = {msgspec.json.format(msgspec.json.encode(value), indent=0).decode()}\n"
            for key, value in table.items()
        )

    document = msgspec.to_builtins(spec)
    fields = document.pop("fields")
    return "\n[[fields]]\n".join(map(format_table, [document, *fields]))


# The fields of the synthetic workloads, and of alliance files without a `features` table.
# The edges are literals, because computed ones could differ between machines in the last bit.
# fmt: off
BENCHMARK_FEATURES = FeatureSpec(
    version=2,
    label_column="is_fraud",
    fields=(
        Field(("amount",), format="amount", edges=(
            1.0, 1.772, 3.139, 5.561, 9.851, 17.451, 30.917, 54.772, 97.035, 171.906, 304.55,
            539.541, 955.85, 1693.384, 3000.0,
        )),
        Field(("distance_km",), range=(0, 1e9), edges=(
            0.5, 1.256, 3.155, 7.924, 19.905, 50.0, 125.594, 315.479, 792.447, 1990.536, 5000.0,
        )),
        Field(("account_age_days",), range=(0, 1e9), edges=(
            15.0, 32.883, 72.084, 158.021, 346.411, 759.391, 1664.717, 3649.347, 8000.0,
        )),
        Field(("txn_count_1h",), range=(0, 1e9), edges=(
            1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 10.0, 20.0,
        )),
        Field(("hour",), 25, has_missing_parameter=True, format="hour"),
        Field(("entry_mode",), 33, has_missing_parameter=True),
        Field(("card_product",), 12, has_missing_parameter=True),
        Field(("cvv_result",), 13, has_missing_parameter=True),
        Field(("avs_result",), 33, has_missing_parameter=True),
        Field(("device_type",), 24, has_missing_parameter=True),
        Field(("merchant_region",), 66, has_missing_parameter=True),
        Field(("merchant_country",), 127, has_missing_parameter=True, format="country"),
        Field(("mcc",), 442, has_missing_parameter=True, range=(0, 9_999)),
        Field(("mcc", "entry_mode"), 1_500),
        Field(("mcc", "amount"), 3_000),
        Field(("merchant_id",), 14_671),
    ),
)
# fmt: on


def _declare_codes(
    name: str, codes: tuple[int | tuple[int | str, ...], ...], other_count: int, **options: Any
) -> Field:
    return Field((name,), len(codes) + other_count + 1, codes=codes, **options)


def _create_default_features() -> FeatureSpec:
    """Return the fields of a new alliance, with as many parameters as the benchmark's.

    One real transaction changes `txn_count_1h` in its card's later rows, which the privacy bound
    holds fixed. The synthetic workloads draw that column per row.
    """
    countries = tuple(number for number, _ in standard_codes.read_countries())
    fields = {field.name: field for field in BENCHMARK_FEATURES.fields}
    del fields["txn_count_1h"]
    for field in (
        _declare_codes("entry_mode", standard_codes.ENTRY_MODES, 101, format="entry_mode"),
        _declare_codes("card_product", standard_codes.CARD_PRODUCTS, 31),
        _declare_codes("cvv_result", standard_codes.CVV_RESULTS, 13),
        _declare_codes("avs_result", standard_codes.AVS_RESULTS, 13),
        _declare_codes("device_type", standard_codes.DEVICE_TYPES, 31),
        _declare_codes("merchant_region", standard_codes.REGIONS, 101),
        _declare_codes("merchant_country", countries, 61, format="country"),
        _declare_codes("mcc", standard_codes.MERCHANT_CATEGORIES, 211, range=(0, 9_999)),
        Field(("merchant_id",), 14_015),
    ):
        fields[field.name] = field
    return msgspec.structs.replace(BENCHMARK_FEATURES, fields=tuple(fields.values()))


DEFAULT_FEATURES = _create_default_features()
