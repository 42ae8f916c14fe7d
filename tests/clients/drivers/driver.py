"""The Python client's driver. ../README.md has the protocol."""

import json
import sys
from pathlib import Path

import cutwater


def show(document):
    print(json.dumps(document, default=plain), flush=True)


def plain(value):
    return list(value) if isinstance(value, frozenset) else getattr(value, "__dict__", None) or str(value)


def on_waiting(notice):
    show({"waiting": notice})


class Driver:
    def __init__(self, client):
        self.client, self.producer = client, client.producer("s")

    def name(self, name):
        self.producer = self.client.producer("s", name)

    def checkpoint(self, name):
        return (latest := self.client.latest_write("s", name)) and latest.checkpoint

    def write(self, transactions):
        try:
            return self.producer.write(**transactions[0])
        except cutwater.Unavailable as outage:
            self.receipt = outage.receipt
            raise

    def send(self, transactions):
        return [receipt.result() for receipt in [self.producer.send(**each) for each in transactions]][-1]

    def settle(self):
        return self.receipt.result()

    def read(self, name, read):
        return [page.rows for page in self.client.pages(name, **read)]

    def watch(self, queries, after, way):
        self._follow(self.client.watch(*queries, after=after, on_waiting=on_waiting), way)

    def subscribe(self, name, after, lease_ms, only_looks, way):
        how = {"after": after, "lease": lease_ms and lease_ms / 1000, "acknowledge": not only_looks}
        self._follow(self.client.subscribe(name, on_waiting=on_waiting, **how), way)

    def _follow(self, events, way):
        self.events, self.way = events if way == "whole" else events.in_parts(), way

    def next(self):
        if self.way == "whole":
            event = next(self.events)
            return vars(event) | {"event": event.kind}
        (head, parts), rows = next(self.events), 0
        for part in parts:
            rows += len(part.insert) + len(part.delete)
            if self.way == "parts":
                show({"part": part})
        return vars(head) | {"event": head.kind, "rows": rows}

    def leave(self):
        self.events.close()

    def acknowledge(self, queries, cursor):
        self.client.acknowledge(*queries, cursor=cursor)

    def set(self, name, queries, hold_above):
        return self.client.set_subscription(name, queries, hold_above=hold_above)

    def held(self, name):
        return self.client.subscription(name).held

    def release(self, name, cursor):
        self.client.release(name, cursor)

    def resnapshot(self, name):
        self.client.resnapshot(name)

    def remove(self, name):
        self.client.remove_subscription(name)


urls, token, seconds = sys.argv[1:]
tokens = Path(token).read_text if token.startswith("/") else token
with cutwater.Client(urls, tokens, timeout=float(seconds), on_expired=lambda it: show({"expired": it})) as client:
    driver = Driver(client)
    for command in map(json.loads, sys.stdin):
        try:
            show({"ok": getattr(driver, command.pop("do"))(**command)})
        except (cutwater.Error, ValueError) as error:
            kind = type(error).__name__ if isinstance(error, cutwater.Error) else "Error"
            show({"error": getattr(error, "code", kind), "text": str(error)})
