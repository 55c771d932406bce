"""How a later version changes the model. No stored row or weight changes its meaning."""

from typing import Any

from msgspec.structs import replace

from meshwell.config.alliance import Alliance, ModelChange
from meshwell.config.validation import ConfigError
from meshwell.features import FeatureSpec


def plan_change(
    base: Alliance, start_time_s: float, features: FeatureSpec | None, label_delay_s: float | None
) -> dict[str, Any]:
    """Return the settings of the next version. A field that `features` omits is retired."""
    spec, retired_names = base.features, base.list_retired_fields()
    change = ModelChange(start_time_s, label_delay_s)
    if features is not None:
        old_fields = {field.name: field for field in spec.fields}
        for field in features.fields:
            if field.name in retired_names:
                raise ConfigError(f"the field {field.name!r} is retired permanently; remove it")
            if old_fields.pop(field.name, None) != field:
                raise ConfigError(
                    f"the field {field.name!r} is new or differs from version {base.version}; "
                    "a later version can only omit fields, so found a new alliance"
                )
        names = tuple(name for name in old_fields if name not in retired_names)
        required_names = set(features.column_names) - set(features.optional_columns)
        required_names -= set(spec.optional_columns)
        optional_names = tuple(name for name in spec.column_names if name not in required_names)
        spec = replace(features, fields=spec.fields, optional_columns=optional_names)
        change = replace(change, retired_fields=names)
    if change == ModelChange(start_time_s):
        return {"features": spec}
    return {"features": spec, "changes": (*(base.changes or ()), change)}


def check_model_succession(current: Alliance, proposed: Alliance) -> None:
    old, new, old_changes = current.features, proposed.features, current.changes or ()
    if (proposed.changes or ())[: len(old_changes)] != old_changes:
        raise ConfigError(f"changes must start with those of version {current.version}")
    if replace(new, optional_columns=old.optional_columns) != old:
        raise ConfigError(
            f"features differs from version {current.version} and cannot change, because the "
            "specification maps values to parameters, so every learned weight and logged row would "
            "get another meaning; found a new alliance instead"
        )
    if names := set(old.optional_columns) - set(new.optional_columns):
        raise ConfigError(f"the optional column {min(names)!r} cannot become required")
