"""Two sites in new network namespaces, joined by a link with delay and loss, and by nothing else.

Needs root, and Debian's iproute2, nftables, vde-switch and vde-wirefilter.
"""

import contextlib
import os
import subprocess
import tempfile
import time

HOSTS = ("192.0.2.1", "192.0.2.2")  # reserved for documentation
NAMESPACES = [f"meshwell-{os.getpid()}-{name}" for name in ("east", "west", "link")]
LINK = 2


def create_command(namespace_index, *arguments):
    return ["ip", "netns", "exec", NAMESPACES[namespace_index], *map(str, arguments)]


def run_commands(namespace_index, *lines):
    for line in lines:
        subprocess.run(create_command(namespace_index, *line.split()), check=True)


def set_partition(is_partitioned):
    for site, other_host in enumerate(reversed(HOSTS)):
        rule = f"nft add rule ip faults input ip saddr {other_host} drop"
        run_commands(site, rule if is_partitioned else "nft flush chain ip faults input")


@contextlib.contextmanager
def create_sites(delay_ms, loss_percent):
    """`delay_ms` and `loss_percent` apply to each direction."""
    with contextlib.ExitStack() as resources:

        def start_program(line):
            command = create_command(LINK, *line.split())
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
            resources.enter_context(process)
            resources.callback(process.kill)
            time.sleep(1)

        for name in NAMESPACES:
            subprocess.run(["ip", "netns", "add", name], check=True)
            resources.callback(subprocess.run, ["ip", "netns", "delete", name])
        directory = resources.enter_context(tempfile.TemporaryDirectory())
        for site, host in enumerate(HOSTS):
            run_commands(
                LINK,
                f"ip tuntap add tap{site} mode tap",
                f"ip link add bridge{site} up type bridge",
                f"ip link add veth{site} type veth peer name uplink netns {NAMESPACES[site]}",
                f"ip link set tap{site} master bridge{site} up",
                f"ip link set veth{site} master bridge{site} up",
            )
            run_commands(
                site,
                "ip link set lo up",
                f"ip address add {host}/24 dev uplink",
                f"ip link set uplink address 02:00:00:00:00:0{site} up",
                f"ip neighbor add {HOSTS[1 - site]} lladdr 02:00:00:00:00:0{1 - site} dev uplink",
                "nft add table ip faults",
                "nft add chain ip faults input { type filter hook input priority 0 ; }",
            )
        start_program(f"vde_switch --hub --tap tap0 --sock {directory}/switch")
        start_program(
            f"wirefilter -v {directory}/switch:tap://tap1 -d {delay_ms} -l {loss_percent}"
        )
        yield
