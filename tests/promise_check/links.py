"""One network namespace for each node, routed through the namespace of this process, which drops or
delays packets.

Needs `unshare`, `nsenter`, `ip`, `tc` (htb) and `nft`. API requests are not forwarded, so no fault
affects them.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Self

NAMESPACE_VARIABLE = "PROMISE_CHECK_NAMESPACE"
ROUTER_ADDRESS = "10.213.1.1"


def enter_private_namespace(has_private_mounts: bool = False) -> None:
    """Restart this program in a new network namespace, unless it has done so already."""
    if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
        options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        options += ["--mount"] * has_private_mounts
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, *sys.argv],
            os.environ | {NAMESPACE_VARIABLE: str(os.getpid())},
        )


def run_script(script: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class Links:
    def __init__(self) -> None:
        if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
            raise RuntimeError("call enter_private_namespace first")
        self.holders: list[
            subprocess.Popen[bytes]
        ] = []  # Each keeps one namespace alive until its stdin closes.
        self.node_indexes: dict[int, int] = {}  # The index in `holders` of each node.
        run_script(
            f"ip link set lo up; ip address add {ROUTER_ADDRESS}/32 dev lo; "
            "echo 1 > /proc/sys/net/ipv4/ip_forward"
        )
        run_script(
            "nft add table ip faults; "
            "nft 'add chain ip faults forward { type filter hook forward priority 0; }'"
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for holder in self.holders:
            holder.kill()
            holder.wait()

    def add_node(self) -> str:
        index = len(self.holders)
        self.holders.append(
            holder := subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        )
        for _ in range(1000):
            if not Path(f"/proc/{holder.pid}/ns/net").samefile("/proc/self/ns/net"):
                break
            time.sleep(0.01)
        else:
            raise TimeoutError(f"process {holder.pid} has no network namespace")
        address, device = f"10.213.0.{index + 1}", f"node{index}"
        run_script(
            f"ip link add name {device} type veth peer name eth0 netns {holder.pid}; "
            f"ip link set {device} up; "
            f"ip address add {ROUTER_ADDRESS}/32 dev {device}; "
            f"ip route add {address}/32 dev {device}; "
            f"tc qdisc add dev {device} root handle 1: htb; "
            f"tc class add dev {device} parent 1: classid 1:10 htb rate 1mbit quantum 1500"
        )
        run_script(
            f"ip link set lo up; ip address add {address}/32 dev eth0; ip link set eth0 up; "
            f"ip route add {ROUTER_ADDRESS} dev eth0; ip route add default via {ROUTER_ADDRESS}",
            ("nsenter", "--net", f"--target={holder.pid}"),
        )
        return address

    def get_address(self, node: int) -> str:
        return f"10.213.0.{self.node_indexes[node] + 1}"

    def wrap_command(self, node: int, command: list) -> list:
        return [
            "nsenter",
            "--net",
            f"--target={self.holders[self.node_indexes[node]].pid}",
            *command,
        ]

    def add_rule(self, rule: str) -> None:
        subprocess.run(
            ["nft", "-f", "-"], input=f"add rule ip faults forward {rule}\n", text=True, check=True
        )

    def cut_pairs(self, pairs: list[tuple[int, int]]) -> None:
        """Drop the packets from the first node of each pair to the second."""
        if elements := ", ".join(
            f"{self.get_address(source)} . {self.get_address(target)}" for source, target in pairs
        ):
            self.add_rule(f"ip saddr . ip daddr {{ {elements} }} drop")

    def slow_nodes(self, nodes: list[int], kilobits_per_second: int) -> None:
        """Limit all traffic to each of `nodes`, and that from `nodes` to each other node."""
        commands = (
            f"class change dev node{index} parent 1: classid 1:10 "
            f"htb rate {kilobits_per_second}kbit quantum 1500\n"
            for index in range(len(self.holders))
        )
        subprocess.run(["tc", "-batch", "-"], input="".join(commands), text=True, check=True)
        for field in ("saddr", "daddr") if nodes else ():
            self.add_rule(
                f"ip {field} {{ {', '.join(map(self.get_address, nodes))} }} meta priority set 1:10"
            )

    def drop_packets(self, percent: int) -> None:
        self.add_rule(f"numgen random mod 100 < {percent} drop")

    def heal_links(self) -> None:
        run_script("nft flush chain ip faults forward")
