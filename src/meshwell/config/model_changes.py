"""How a later version changes the model. No stored row or weight changes its meaning."""

import time
from typing import Any

from msgspec.structs import asdict, replace

from meshwell.config.alliance import Alliance, ModelChange
from meshwell.config.validation import ConfigError
from meshwell.features import FeatureSpec, Field, check_cardholder_columns
from meshwell.features.schema import index_refinement
from meshwell.features.spec import MAX_APPENDED_PARAMETER_COUNT
from meshwell.privacy.groups import compute_min_grouped_size


def plan_change(
    base: Alliance, start_time_s: float, features: FeatureSpec | None, label_delay_s: float | None
) -> dict[str, Any]:
    """Return the settings of the next version. A field that `features` omits is retired."""
    spec, retired_names = base.features, base.list_retired_fields()
    change = ModelChange(start_time_s, label_delay_s)
    if features is not None:
        listed = [
            replace(field, is_appended=True) for field in features.fields if not field.refinement
        ]
        appended = [*filter(None, (_find_addition(base, field) for field in listed))]
        kept_columns = [field.columns for field in listed]
        omitted_names = (field.name for field in spec.fields if field.columns not in kept_columns)
        required_names = _list_required_columns(features) & _list_required_columns(spec)
        spec = replace(features, fields=(*spec.fields, *appended), optional_columns=())
        optional_names = tuple(name for name in spec.column_names if name not in required_names)
        spec = replace(spec, optional_columns=optional_names)
        change = replace(
            change,
            retired_fields=tuple(name for name in omitted_names if name not in retired_names),
            appended_fields=tuple(field.name for field in appended),
        )
    if change == ModelChange(start_time_s):
        return {"features": spec}
    return {"features": spec, "changes": (*(base.changes or ()), change)}


def _find_addition(base: Alliance, field: Field) -> Field | None:
    """Return `field` if it is new, or a refinement with the codes that it adds."""
    if field.name in base.list_retired_fields():
        raise ConfigError(f"the field {field.name!r} is retired permanently; remove it")
    if not (old_fields := [item for item in base.features.fields if item.columns == field.columns]):
        return field
    old, old_codes = old_fields[0], {code for item in old_fields for code in item.codes}
    differing_keys = {key for key, value in asdict(old).items() if getattr(field, key) != value}
    differing_keys -= {"is_appended", "codes"}
    if field.codes:  # A refinement has its own size and missing value.
        differing_keys -= {"size", "has_missing_parameter"}
    if differing_keys or not set(old.codes) <= set(field.codes):
        raise ConfigError(
            f"the field {field.name!r} differs from version {base.version}, and can only gain "
            "entries in its codes; retire it, and append one with another column name"
        )
    if not (codes := tuple(code for code in field.codes if code not in old_codes)):
        return None
    size, refinement = len(codes) + 2, len(old_fields)
    return Field(field.columns, size, codes=codes, is_appended=True, refinement=refinement)


def check_model_succession(
    current: Alliance, proposed: Alliance, may_drop_fields: bool = False
) -> None:
    """Label delays and start times may differ, so that a version can join two with one number."""
    old, new = current.features, proposed.features
    for index, field in enumerate(old.fields):
        if field.is_appended and new.fields[index : index + 1] != (field,):
            if not may_drop_fields:
                raise ConfigError(
                    f"version {current.version} appends {field.name!r}, which this one lacks in "
                    "that position; if this file joins two that had one version number, apply it "
                    "with --accept-new-slots, then restart the learner"
                )
            kept = replace(old, fields=old.fields[:index], optional_columns=())
            optional_names = set(old.optional_columns).intersection(kept.column_names)
            old = replace(kept, optional_columns=tuple(optional_names))
            break
    retired_names = set(current.list_retired_fields()).intersection(old.field_names)
    if names := retired_names.difference(proposed.list_retired_fields()):
        raise ConfigError(
            f"version {current.version} retires the field {min(names)!r} permanently; build a "
            "version that retires it too"
        )
    kept = replace(new, fields=new.fields[: len(old.fields)], optional_columns=())
    appended_fields = new.fields[len(old.fields) :]
    if kept != replace(old, optional_columns=()) or not all(x.is_appended for x in appended_fields):
        raise ConfigError(
            f"features differs from version {current.version} and cannot change, because the "
            "specification maps values to parameters, so every learned weight and logged row would "
            "get another meaning; found a new alliance instead"
        )
    if names := _list_required_columns(new) - _list_required_columns(old):
        raise ConfigError(f"the new or optional column {min(names)!r} cannot become required")
    if (count := sum(new.field_sizes[new.founding_field_count :])) > MAX_APPENDED_PARAMETER_COUNT:
        raise ConfigError(
            f"appended fields have {count} parameters; the limit is {MAX_APPENDED_PARAMETER_COUNT}"
        )
    for index, field in enumerate(appended_fields, len(old.fields)):  # It may skip versions.
        _check_appended_field(replace(kept, fields=new.fields[:index]), new, field)


def check_started_retirements(current: Alliance, proposed: Alliance) -> None:
    """Raise while `proposed`, which joins two forks, lacks a retirement that `current` started."""
    time_s = time.time()
    names = set(current.list_retired_fields(time_s)).intersection(proposed.list_retired_fields())
    if names := names.difference(proposed.list_retired_fields(time_s)):
        raise ConfigError(
            f"version {proposed.version} would share the retired field {min(names)!r} again; "
            "apply it after the start time of its own retirement of that field"
        )


def _list_required_columns(spec: FeatureSpec) -> set[str]:
    return set(spec.column_names) - set(spec.optional_columns)


def _check_appended_field(old: FeatureSpec, new: FeatureSpec, field: Field) -> None:
    check_cardholder_columns(new)
    # A larger one would move the groups of the other fields, or count as the merchant.
    if field.parameter_count >= (limit := compute_min_grouped_size(old.field_sizes)):
        raise ConfigError(f"the appended field {field.name!r} needs a size below {limit}")
    earlier_fields = [item for item in old.fields if item.columns == field.columns]
    if field.refinement:
        if not earlier_fields or earlier_fields[0].edges:
            raise ConfigError(f"the field {field.name!r} must refine a categorical field")
        index_refinement(new, field)
    elif field.name in old.column_names and (field.edges or field.has_declared_values):
        raise ConfigError(
            f"the field {field.name!r} would change how the crosses with that column read it; "
            "give it only a size"
        )
