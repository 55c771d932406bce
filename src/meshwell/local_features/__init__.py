"""Card history and a member's own columns, which add a term to the local model's logit."""

from meshwell.local_features.model import LocalFeatureModel, LocalFeatureState, LocalFeatureStatus
from meshwell.local_features.rows import LocalRows

__all__ = ["LocalFeatureModel", "LocalFeatureState", "LocalFeatureStatus", "LocalRows"]
