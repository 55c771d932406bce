"""Creates the members, two roster versions and the fault plan of one run.

For a mixed alliance, run it with the released version first in PYTHONPATH, and `--released-source`.
"""

import argparse
import json
import random
import subprocess
import time
from pathlib import Path

from record import UNANNOUNCED_LOSS_METHODS, VERSION_POLICIES

from meshwell.config import build_alliance, build_next_version, create_member, save_alliance
from meshwell.testbed.workload import STANDARD_SCHEDULE, StandardWorkload

PARTITION_START_S, PARTITION_END_S = 95, 135
JOINING_MEMBER_COUNT, REMOVED_INDEX = 2, 0
CRASH = "crash_learner"
UPGRADE_TIME_S = 141
# Such a member sends about 6,000 rows at a time, which its learner trains on in several steps.
LARGE_BATCH_STRIDE, LARGE_MERGED_COUNT = 5, 20
SLOW_LINK_STRIDE = 7


def create_window(start_s, end_s, **fields):
    return {"start_s": start_s, "end_s": end_s, **fields}


# Only the witness reveals this loss, so it needs the current version.
ROLLBACK_WITHOUT_ECHOES = {
    "actions": [(15, "copy_disk"), (30, "lose_disk", "roll_back")],
    "has_echoes": False,
    "versions": "current",
}
# Member i follows script i modulo their count. An action is a time and a method of host.Member.
SCRIPTS = {
    "no fault": {},
    "crash loop": {"actions": [(time_s, CRASH) for time_s in (15, 22, 24, 27, 35, 41, 100, 110)]},
    "restore": {"actions": [(25, "create_backup"), (50, "lose_disk", "restore")]},
    "restore over logs, crash in the resend": {
        "actions": [(15, "create_backup"), (60, "lose_disk", "restore_over_logs"), (64, CRASH)]
    },
    "wipe": {"actions": [(20, CRASH), (55, "lose_disk", "wipe")]},
    "wipe with the marker": {"actions": [(25, CRASH), (65, "lose_disk", "wipe_with_marker")]},
    "unannounced rollback": {"actions": [(20, "copy_disk"), (45, "lose_disk", "roll_back")]},
    "rollback with the witness": {
        "actions": [(20, "copy_disk"), (45, "lose_disk", "roll_back_with_witness")]
    },
    "rollback in isolation": ROLLBACK_WITHOUT_ECHOES | {"isolation": (26, 45)},
    "rollback without echoes": ROLLBACK_WITHOUT_ECHOES,
    "rollback by 2 s": {
        "actions": [(68, "copy_disk"), (70, "lose_disk", "roll_back_with_witness")]
    },
    "crashes, then wipe in isolation": {
        "actions": [(20, CRASH), (30, CRASH), (36, CRASH), (50, "lose_disk", "wipe")],
        "isolation": (42, 70),
    },
    "restore in isolation": {
        "actions": [(15, "create_backup"), (25, CRASH), (32, CRASH), (50, "lose_disk", "restore")],
        "isolation": (42, 70),
    },
    "full disk with a crash": {
        "actions": [(50, CRASH), (75, CRASH)],
        "disk_faults": [create_window(30, 48, files="all"), create_window(58, 64, files="all")],
    },
    "full batch log, then full ledger": {
        "disk_faults": [create_window(20, 40, files="log"), create_window(50, 75, files="ledger")]
    },
    "cap reached, crashes, wipe": {
        "noise_multiplier": 1.45,
        "actions": [(20, CRASH), (30, CRASH), (60, "lose_disk", "wipe")],
    },
    "cap reached, wipe in a partition": {
        "noise_multiplier": 1.45,
        "actions": [(115, "lose_disk", "wipe")],
    },
    "cap reached on a full disk, crash": {
        "noise_multiplier": 1.45,
        "actions": [(15, "stop_learner"), (21, "start_learner"), (60, "set_cap", 8.0)],
        "disk_faults": [create_window(0, 20, files="ledger")],
    },
    "cap lowered just before a crash, raised later": {
        "actions": [(40, "set_cap", 2.0), (40, CRASH), (55, CRASH), (80, "set_cap", 4.0)]
    },
    "cap lowered, restore of an older backup": {
        "actions": [(15, "create_backup"), (30, "set_cap", 1.0), (50, "lose_disk", "restore")]
    },
    "cap raised with a crash": {"actions": [(30, "set_cap", 8.0), (35, CRASH), (60, CRASH)]},
    "pauses": {"actions": [(20, "pause_learner", 2), (40, "pause_learner", 25), (66, CRASH)]},
}
DEFECT_SCRIPTS = {
    "no_batch_log": {"actions": [(20, CRASH)]},
    "no_fence": {"actions": [(20, "lose_disk", "wipe")]},
    "no_witness": ROLLBACK_WITHOUT_ECHOES,
    "no_reservation": {"disk_faults": [create_window(10, 35, files="ledger")]},
    "no_cap": {"actions": [(20, "set_cap", 2.0)]},
    "no_stored_model": {"actions": [(20, "stop_learner", 15), (21, "start_learner")]},
    "bytes_per_link": {},
    "canary_in_frame": {},
    "reused_rounds": {"actions": [(15, CRASH), (20, CRASH), (25, CRASH)]},
    "no_sync": {},  # Only a power loss shows this defect.
    "no_remainders": {},  # Its index must select slow links.
}


def draw_script(rng):
    """Crashes, pauses, cap changes and a full disk at random times, and one disk loss."""
    method = rng.choice(
        ["wipe", "roll_back", "restore", "restore_over_logs", *UNANNOUNCED_LOSS_METHODS]
    )
    loss_s = rng.uniform(45, 130)
    actions = [(rng.uniform(12, 40), "copy_disk" if "roll_back" in method else "create_backup")]
    actions.append((loss_s, "lose_disk", method))
    for time_s in [rng.uniform(10, 135) for _ in range(4)] + [loss_s + rng.uniform(1, 5)]:
        choices = [(CRASH,), (CRASH,), ("pause_learner", 4), ("set_cap", rng.choice([2, 4, 8]))]
        actions.append((time_s, *rng.choice(choices)))
    start_s = rng.uniform(10, 135)
    window = create_window(start_s, start_s + 14, files=rng.choice(["all", "log", "ledger"]))
    is_quiet = all(not start_s - 12 < action[0] < start_s + 14 for action in actions)
    return {"actions": actions, "disk_faults": [window] if is_quiet else []}


def select_scripts(options):
    """Return each member's script with its name."""
    if options.scripts == "random":
        rng = random.Random(options.seed)
        return [("random", draw_script(rng)) for _ in range(options.members)]
    scripts = list((DEFECT_SCRIPTS if options.scripts == "defects" else SCRIPTS).items())
    return [scripts[index % len(scripts)] for index in range(options.members)]


def create_member_plan(index, name, script, options, fingerprint):
    actions, has_defect = list(script.get("actions", [])), options.scripts == "defects"
    if not has_defect and REMOVED_INDEX < index < options.members - JOINING_MEMBER_COUNT:
        # The even side of the partition applies version 2 at once, the odd side after it heals.
        time_s = PARTITION_END_S + 5 if index % 2 else PARTITION_START_S + 10
        actions.append((time_s, "apply_roster", fingerprint))
    versions = "current"
    if options.released_source:
        policies = list(VERSION_POLICIES)
        versions = script.get("versions", policies[(index + index // len(SCRIPTS)) % len(policies)])
        actions.append((UPGRADE_TIME_S + index / options.members * 10, "restart_learner"))
    return {
        "script": name,
        "versions": versions,
        "has_echoes": script.get("has_echoes", True),
        "min_merged_count": LARGE_MERGED_COUNT if index % LARGE_BATCH_STRIDE == 1 else 1,
        "has_slow_links": index % SLOW_LINK_STRIDE == 3,
        "defect": name if has_defect else None,
        "actions": sorted(actions, key=lambda action: action[0]),
        "disk_faults": script.get("disk_faults", []),
    }


def create_members(options, scripts, genesis_time_s):
    """Return version 2 of the alliance. Its new members run from the start, and are refused."""
    rates, cards = StandardWorkload(options.members, options.seed).rates, []
    for index in range(options.members):
        host, port = options.hosts[index % len(options.hosts)], options.first_port + 2 * index
        card = create_member(
            options.run_directory / str(index),
            f"member-{index:04d}",
            advertised_address=f"{host}:{port}",
            peer_listen_address=f"{options.listen_host}:{port}",
            api_listen_address=f"127.0.0.1:{port + 1}",
            declared_rate=rates[index],
            noise_multiplier=scripts[index][1].get("noise_multiplier"),
        )
        cards.append(card)
    founders = cards[:-JOINING_MEMBER_COUNT]
    first = build_alliance(founders, genesis_time_s=genesis_time_s, schedule=STANDARD_SCHEDULE)
    removed_ids = [cards[REMOVED_INDEX].id]
    second = build_next_version(first, cards[len(founders) :], removed_ids=removed_ids)
    save_alliance(second, options.run_directory / "alliance-2.json")
    for index in range(options.members):
        alliance = first if index < len(founders) else second
        save_alliance(alliance, options.run_directory / str(index) / "alliance.json")
    return second


def prepare_run():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--members", type=int, default=24)
    parser.add_argument("--hosts", type=lambda text: text.split(","), default=["127.0.0.1"])
    parser.add_argument("--listen-host", default="127.0.0.1")
    parser.add_argument("--first-port", type=int, default=9_000)
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--start-delay", type=float, default=30, help="seconds until genesis")
    parser.add_argument("--duration", type=float, default=260, help="seconds of load")
    parser.add_argument("--scripts", choices=["fixed", "random", "defects"], default="fixed")
    parser.add_argument("--released-source", help="the built `src` of the released version")
    options = parser.parse_args()
    genesis_time_s = time.time() + options.start_delay
    scripts = select_scripts(options)
    alliance = create_members(options, scripts, genesis_time_s)
    fingerprint = alliance.compute_fingerprint()
    members = [
        create_member_plan(index, *script, options, fingerprint)
        for index, script in enumerate(scripts)
    ]
    even_side = list(range(0, options.members, 2))
    partitions = [create_window(PARTITION_START_S, PARTITION_END_S, side=even_side)]
    for index, (_, script) in enumerate(scripts):
        if isolation := script.get("isolation"):
            partitions.append(create_window(*isolation, side=[index]))
    plan = {
        "genesis_time_s": genesis_time_s,
        "duration_s": options.duration,
        "seed": options.seed,
        "field_sizes": list(map(int, alliance.features.field_sizes)),
        "released_source": options.released_source,
        "host_count": len(options.hosts),
        "removed_index": REMOVED_INDEX,
        "partitions": partitions,
        "members": members,
    }
    source_path = Path(__file__).with_name("short_sends.c")
    library_path = options.run_directory / "short_sends.so"
    subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    (options.run_directory / "plan.json").write_text(json.dumps(plan))


if __name__ == "__main__":
    prepare_run()
