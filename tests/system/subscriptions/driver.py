"""`cutwater subscription`, by the Python client."""

import argparse
import dataclasses
import json
import os
from contextlib import closing
from itertools import islice

import cutwater


def show(document, **more):
    plain = json.dumps(
        dataclasses.asdict(document) | more, default=lambda it: list(it) if isinstance(it, frozenset) else str(it)
    )
    print(plain, flush=True)


parser = argparse.ArgumentParser()
parser.add_argument("words", nargs="+")
parser.add_argument("--ack", action="store_true")
parser.add_argument("--after", default=cutwater.ACKED)
parser.add_argument("--lease", type=lambda text: float(text.removesuffix("s")))
parser.add_argument("--count", type=int)
parser.add_argument("--hold-above", type=int)
given = parser.parse_args()
with cutwater.Client(os.environ["CUTWATER_URL"], os.environ["CUTWATER_TOKEN"]) as client:
    match given.words:
        case "set", name, *queries:
            client.set_subscription(name, queries[0] if len(queries) == 1 else queries, hold_above=given.hold_above)
        case "show", name:
            show(client.subscription(name))
        case "release", name, cursor:
            client.release(name, cursor)
        case "resnapshot", name:
            client.resnapshot(name)
        case "remove", name:
            client.remove_subscription(name)
        case "read", name:
            how = {"after": given.after, "lease": given.lease, "acknowledge": given.ack or bool(given.lease)}
            with closing(client.subscribe(name, on_waiting=show, **how)) as events:
                for event in islice((event for event in events if event.kind != "progress"), given.count):
                    show(event, event=event.kind)
