"""Runs deploy/Dockerfile's command as its user, with only the documented volumes writable.

Namespaces stand in for a container engine, so the image itself is not built here.
"""

import contextlib
import json
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from meshwell.config.member_edits import update_member_file
from tests.cli.members import MemberGroup, wait_until
from tests.node.support import generate_rows

REPOSITORY = Path(__file__).parents[2]
DOCKERFILE = (REPOSITORY / "deploy" / "Dockerfile").read_text()
SCRIPT = """
for target in $(findmnt --list --noheadings --output TARGET | grep -Ev '^/(proc|sys)'); do
    mount -o remount,bind,ro "$target" || [ ! -w "$target" ] || [ ! -d "$target" ]
done
for volume in "$1" "$2"; do
    mount --bind "$volume" "$volume"; mount -o remount,bind,rw "$volume"
done
user=$3; shift 3
exec unshare --user --map-user="$user" --map-group="$user" "$@"
"""


def read_instruction(name):
    return re.findall(rf"(?m)^{name} (.*)", DOCKERFILE)[-1]


def test_image_copies_only_files_that_exist_and_reach_the_builder():
    included_names = re.findall(r"(?m)^!(.*)", (REPOSITORY / ".dockerignore").read_text())
    names = " ".join(re.findall(r"(?m)^COPY (?!--)(.*) \S+$", DOCKERFILE)).split()
    assert sorted(names) == sorted(included_names)
    assert all((REPOSITORY / name).exists() for name in names)


def test_learner_runs_unprivileged_with_a_read_only_root(tmp_path):
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode:
        pytest.skip("this system does not allow user namespaces")
    volumes, user_id = (
        [tmp_path / "data", tmp_path / "marker"],
        read_instruction("USER").split(":")[0],
    )
    sandbox = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-ec",
        SCRIPT,
        "sh",
        *volumes,
        user_id,
    ]
    (program,) = json.loads(read_instruction("ENTRYPOINT"))
    assert json.loads(read_instruction("CMD")) == ["run"]
    command = [*sandbox, program.replace("/opt/meshwell", sys.prefix)]
    for volume in volumes:
        volume.mkdir()
    assert subprocess.run([*sandbox, "touch", tmp_path / "file"]).returncode
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        member = group.create_member("alder")
        paths = {"data_directory": str(volumes[0]), "start_marker_path": f"{volumes[1]}/started"}
        update_member_file(member.config_path, paths)
        group.apply_next_version([member], member.card_path)
        for sequence, stop_signal in enumerate([signal.SIGKILL, signal.SIGTERM]):
            member.start(command)
            wait_until(lambda: member.call_api("is_ready"))
            assert (
                "CapEff:\t0000000000000000"
                in Path(f"/proc/{member.process.pid}/status").read_text()
            )
            member.call_api("put_batch", "test", sequence, generate_rows(10, sequence))
            member.call_api("get_local_model", 0)
            assert member.get_status()["transaction_count"] == 10 * (sequence + 1)
            exit_status = member.stop(stop_signal)
        assert exit_status == 0
        assert '"level":"error"' not in member.log_path.read_text()
