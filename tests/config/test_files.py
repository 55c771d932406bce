import fcntl

from meshwell.config.files import lock_file


def test_lock_works_where_flock_is_a_byte_range_lock(tmp_path, monkeypatch):
    """An NFS client implements `flock` so, and refuses an exclusive lock of a read-only file."""
    monkeypatch.setattr(fcntl, "flock", fcntl.lockf)
    (path := tmp_path / "snapshot.json").write_text("content")
    with lock_file(path):
        assert path.read_text() == "content"
