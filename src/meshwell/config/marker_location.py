"""Where the start marker is: the file that shows that this member's learner has run before."""

import os
import stat
from pathlib import Path

from meshwell.config.member import MemberConfig
from meshwell.config.validation import ConfigError
from meshwell.paths import is_directory


def get_start_marker_name(config_path: Path) -> str:
    return f".{config_path.name}.started"


def get_start_marker_path(config_path: Path, config: MemberConfig | None = None) -> Path:
    """Without `config`, return the default. It is replaced by renaming, so a link is followed."""
    default_path = config_path.with_name(get_start_marker_name(config_path))
    return Path(os.path.realpath((config and config.start_marker_path) or default_path))


def check_start_marker_location(config_path: Path, config: MemberConfig) -> None:
    """Raise ConfigError unless the learner can keep a marker that outlives the data directory."""
    path = get_start_marker_path(config_path, config)
    if config.start_marker_path and path.is_relative_to(os.path.realpath(config.data_directory)):
        problem = "it would be lost with data_directory"
    elif is_directory(path):
        problem = "it is a directory"
    elif not is_directory(path.parent):
        problem = f"{path.parent} is no directory"
    elif not os.access(path.parent, os.W_OK | os.X_OK, effective_ids=True):
        status = path.parent.stat()
        problem = (
            f"{path.parent} (owner {status.st_uid}, mode {stat.S_IMODE(status.st_mode):04o}) is "
            f"read-only for user {os.geteuid()}"
        )
    else:
        return
    raise ConfigError(
        f"cannot keep the start marker {path}, which records the privacy spend: {problem}; set "
        f"start_marker_path in {config_path} to a file on a writable, persistent volume outside "
        "data_directory"
    )
