import pytest

from meshwell.operations import create_backup
from tests.config.support import create_alliance, get_config_path
from tests.operations.ledgers import append_batches, append_records, create_records


@pytest.fixture
def config_path(tmp_path):
    create_alliance(tmp_path, ["alder", "birch"])
    return get_config_path(tmp_path, "alder")


@pytest.fixture
def data_directory(config_path):
    return config_path.parent / "data"


@pytest.fixture
def backup_directory(tmp_path, config_path, data_directory):
    append_records(data_directory, create_records(10))
    append_batches(data_directory, [b"first"])
    create_backup(config_path, tmp_path / "backup")
    append_batches(data_directory, [b"second"])
    return tmp_path / "backup"
