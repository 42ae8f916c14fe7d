"""A cluster that can be parted between its registry and its sources."""

from .cluster import BINARY, PORT
from .faults import filter_packets
from .hosts import SixHosts

HALVES = {1001: (1, 2, 3), 1002: (4, 5, 6)}
"""The hosts by the group that their processes have, by which nftables knows their packets."""


class Halves(SixHosts):
    def launch(self, host: int = 1, *flags: object, join: bool = False) -> None:
        group = next(group for group, hosts in HALVES.items() if host in hosts)
        script = self.folder / f"in-group-{host}"
        script.write_text(f'#!/bin/sh\nexec setpriv --regid {group} --clear-groups "{BINARY}" "$@"\n')
        script.chmod(0o755)
        self.binary = str(script)
        super().launch(host, *flags, join=join)
        self.binary = BINARY

    def start(self) -> None:
        for group, others in zip(HALVES, reversed(HALVES.values()), strict=True):
            to = f"ip daddr {{ {','.join(map(self.address, others))} }} tcp dport {PORT}-{PORT + 999}"
            filter_packets(f"meta skgid {group} {to} ct mark set 1", hook="output")
        super().start()

    def part(self) -> None:
        filter_packets("meta l4proto udp drop", "ct mark 1 drop", hook="output")
