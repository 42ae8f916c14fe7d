"""Bulk writes that are never sent again, and what the nodes use meanwhile."""

import http.client
import itertools
import json
import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from fleet import Cluster

Write = Callable[[int], tuple[str, Any]]
"""Gives the source and the transaction of the write with a number."""


class Load:
    """Writes over many connections within a `with` block: so many a second, or without a `rate` at once."""

    def __init__(self, cluster: Cluster, write: Write, connections: int, rate: float = 0) -> None:
        self.cluster, self.write, self.rate, self.numbers = cluster, write, rate, itertools.count()
        self.taken: list[tuple[float, float, int, int]] = []
        """When each write was sent and acknowledged, its number, and its position."""
        self.refused: Counter[str] = Counter()
        self.is_over = False
        urls = cluster.urls()
        self.threads = [threading.Thread(target=self._send, args=[urls[n % len(urls)]]) for n in range(connections)]

    def __enter__(self) -> Self:
        self.began = time.monotonic()
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over = True
        for thread in self.threads:
            thread.join()

    def _send(self, url: str) -> None:
        connections: dict[str, http.client.HTTPConnection] = {}
        gateways: dict[str, str] = {}
        while not self.is_over:
            number = next(self.numbers)
            if self.rate:
                time.sleep(max(0, self.began + number / self.rate - time.monotonic()))
            source, transaction = self.write(number)
            headers = {"authorization": f"Bearer {self.cluster.token(f'source:{source}')}"}
            sent, body = time.monotonic(), json.dumps(transaction)
            while True:
                gateway = gateways.get(source, urlsplit(url).netloc)
                connection = connections.setdefault(gateway, http.client.HTTPConnection(gateway))
                connection.request("POST", f"/v1/sources/{source}/transactions", body, headers)
                response = connection.getresponse()
                answer = response.read()
                if response.status != 307:
                    break
                gateways[source] = urlsplit(response.headers["location"]).netloc
            if response.status == 200:
                self.taken.append((sent, time.monotonic(), number, json.loads(answer)["position"]))
            else:
                error = json.loads(answer)
                self.refused[error.get("limit") or error["detail"]] += 1

    def rate_since(self, since: float) -> float:
        return sum(acked >= since for _, acked, *_ in self.taken) / (time.monotonic() - since)


class Meter:
    """The cores that each node takes within a `with` block."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def _seconds(self) -> dict[str, float]:
        stats = {it["name"]: Path(f"/proc/{it['pid']}/stat").read_text() for it in self.cluster.nodes()}
        ticks = {name: sum(map(int, stat.rpartition(")")[2].split()[11:13])) for name, stat in stats.items()}
        return {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}

    def __enter__(self) -> Self:
        self.first, self.began = self._seconds(), time.monotonic()
        return self

    def __exit__(self, *_: object) -> None:
        self.seconds = time.monotonic() - self.began
        self.cores = {name: (last - self.first.get(name, 0)) / self.seconds for name, last in self._seconds().items()}

    def __str__(self) -> str:
        busiest = ", ".join(f"{name} {cores:.2f}" for name, cores in Counter(self.cores).most_common(6))
        return f"{sum(self.cores.values()):.2f} cores ({busiest})"
