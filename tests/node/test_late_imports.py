"""A running learner imports nothing, so no failed read of a module can end it."""

import sys

from meshwell.client import Body
from tests.cli.members import MemberGroup, wait_for_full_mesh, wait_until
from tests.features.samples import format_csv
from tests.node.support import generate_rows

RECORDING_PROGRAM = """
import sys
from meshwell import cli
from meshwell.core import Learner
run_round = Learner.run_round
def record_import(event, arguments):
    if event == "import":
        print("late import of", arguments[0], file=sys.stderr, flush=True)
def run_first_round(*arguments):
    sys.addaudithook(record_import)
    Learner.run_round = run_round
    return run_round(*arguments)
Learner.run_round = run_first_round
cli.main()
"""


def test_learner_imports_no_module_after_its_first_round(tmp_path):
    group = MemberGroup(tmp_path)
    try:
        member, neighbor = group.create_member("test-alder"), group.create_member("test-birch")
        group.apply_next_version(group.members, member.card_path, neighbor.card_path)
        member.start([sys.executable, "-c", RECORDING_PROGRAM])
        neighbor.start()
        wait_for_full_mesh(member, neighbor)
        member.call_api("remove_fence")
        for sequence, charset in enumerate(["utf-8", "utf-16", "windows-1252", "iso-8859-1"]):
            data = format_csv(generate_rows(3_000, sequence)).encode(charset)
            member.call_api(
                "put_batch", "feed", sequence, Body(data, f"text/csv; charset={charset}")
            )
        wait_until(
            lambda: member.call_api("is_ready") and member.get_status()["release_count"] > 50
        )
        member.call_api("score", generate_rows(5))
        for name in ("get_metrics", "get_snapshot", "get_local_model", "get_features"):
            member.call_api(name)
        assert [x for x in member.log_path.read_text().splitlines() if "late import" in x] == []
    finally:
        group.close()
