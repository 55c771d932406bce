"""Stands in for `systemctl`: runs the `ExecStart` line of deploy/meshwell@.service per instance."""

import os
import re
import subprocess
import sys
from pathlib import Path

import psutil

ROOT = Path(os.environ["MESHWELL_HOST_ROOT"])
UNIT = (Path(__file__).parents[2] / "deploy" / "meshwell@.service").read_text()


def start_service(member_id, pid_path):
    command = re.search("(?m)^ExecStart=(.*)", UNIT)[1].replace("%i", member_id)
    command = command.replace("/opt/meshwell", sys.prefix).replace("/etc/meshwell-host", str(ROOT))
    with pid_path.with_suffix(".log").open("a") as log:
        pid_path.write_text(str(subprocess.Popen(command.split(), stdout=log, stderr=log).pid))


def stop_service(pid_path):
    try:
        process = psutil.Process(int(pid_path.read_text()))
        process.terminate()
        while process.status() != psutil.STATUS_ZOMBIE:
            psutil.wait_procs([process], timeout=0.05)
    except psutil.NoSuchProcess:
        pass
    pid_path.unlink()


if __name__ == "__main__":
    action = sys.argv[1]
    for member_id in re.findall(r"meshwell@(\S+)\.service", " ".join(sys.argv)):
        pid_path = ROOT.parent / f"{member_id}.pid"
        if action == "is-active":
            sys.exit(0 if pid_path.exists() else 3)
        if action in ("disable", "restart") and pid_path.exists():
            stop_service(pid_path)
        if action in ("enable", "restart") and not pid_path.exists():
            start_service(member_id, pid_path)
