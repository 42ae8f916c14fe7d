"""Quarantines each port that the query `alarms` reports, and releases it when the alarm clears: each exactly once.

With `cutwater demo` running, and the client installed:

    CUTWATER_TOKEN=$(cutwater token tenant:acme) python examples/quarantine/agent.py quarantine.db

Kill it whenever you like. An event's actions and its cursor are stored in one transaction, so it starts again after the
last event that took effect. The table `actions` is an outbox, from which firewalls would be changed in order.

Several may run on one database, as in a rolling deployment. That transaction takes effect only if the stored cursor is
still the one that the event follows, so one agent acts on each event, and the others go on from where it has come.
"""

import argparse
import os
import sqlite3
import sys
import time

from cutwater import Client, Error, Event, Refused, Unavailable

QUERY = "alarms"
TIMEOUT = 5.0
"""After so many seconds without the cluster, the agent says so, and goes on trying."""
LOCK_TIMEOUT = 60.0
"""For so many seconds it waits for the transaction of another agent."""
PASSING_QUOTAS = ("too_many_connections", "too_many_requests", "too_many_streams")
SCHEMA = """
CREATE TABLE IF NOT EXISTS quarantined (vm TEXT, port INTEGER, PRIMARY KEY (vm, port));
CREATE TABLE IF NOT EXISTS actions (id INTEGER PRIMARY KEY, cut INTEGER, action TEXT, vm TEXT, port INTEGER);
CREATE TABLE IF NOT EXISTS applied (id INTEGER PRIMARY KEY CHECK (id = 1), cursor TEXT);
INSERT OR IGNORE INTO applied VALUES (1, NULL);
"""


def apply(db: sqlite3.Connection, stored: str | None, event: Event) -> bool:
    """Acts on an event, unless another agent has moved the cursor on from `stored`."""
    begun, ended = event.changes[QUERY].insert, event.changes[QUERY].delete
    with db:
        if not db.execute("UPDATE applied SET cursor = ? WHERE cursor IS ?", (event.cursor, stored)).rowcount:
            return False
        if event.kind == "snapshot":
            held = frozenset(db.execute("SELECT vm, port FROM quarantined"))
            begun, ended = begun - held, held - begun
        actions = [("release", *row) for row in sorted(ended)] + [("quarantine", *row) for row in sorted(begun)]
        db.executemany("DELETE FROM quarantined WHERE vm = ? AND port = ?", ended)
        db.executemany("INSERT INTO quarantined VALUES (?, ?)", begun)
        db.executemany("INSERT INTO actions VALUES (NULL, ?, ?, ?, ?)", [(event.cut, *action) for action in actions])
    for action in actions:
        print(f"cut {event.cut}:", *action, flush=True)
    return True


def acknowledge(client: Client, cursor: str) -> bool:
    """An event from beyond the retention cannot be acknowledged. Its stream goes on all the same, to those that can."""
    try:
        client.acknowledge(QUERY, cursor=cursor)
    except Refused as refusal:
        if refusal.code != "cursor_gone":
            raise
        return False
    return True


def stored_cursor(db: sqlite3.Connection) -> str | None:
    cursor: str | None = db.execute("SELECT cursor FROM applied").fetchone()[0]
    return cursor


def follow(client: Client, db: sqlite3.Connection, gone: str | None) -> None:
    """Goes on from the stored cursor, or from a snapshot if that is `gone`, until another agent overtakes it."""
    stored = stored_cursor(db)
    after = None if stored == gone else stored
    # It may have been killed between storing this and saying so.
    is_acknowledged = not after or acknowledge(client, after)
    for event in client.watch(QUERY, after=after):
        # Progress is stored only if the stored cursor has expired, as the next alarm may be days away.
        if event.kind == "progress" and (is_acknowledged or not acknowledge(client, event.cursor)):
            continue
        if not apply(db, stored, event):
            return
        stored = event.cursor
        # Now the cursor stays good however long the agent is away.
        is_acknowledged = event.kind == "progress" or acknowledge(client, stored)


def run(client: Client, db: sqlite3.Connection) -> None:
    db.executescript(SCHEMA)
    doubted = gone = None
    while True:
        try:
            follow(client, db, gone)
        except Unavailable as error:
            print(f"still trying: {error}", file=sys.stderr)
        except Refused as refusal:
            # A query that is beyond a quota comes back once it fits.
            if refusal.code in PASSING_QUOTAS or refusal.code == "query_failed":
                print(f"still trying: {refusal}", file=sys.stderr)
                time.sleep(1)
            elif refusal.code == "cursor_gone" and stored_cursor(db) != doubted:
                # Perhaps only some later `progress` was undone, and the stored cursor is still good.
                doubted = stored_cursor(db)
            elif refusal.code == "cursor_gone":
                # What happened since is lost, but a snapshot of the present says what is left to do.
                print(f"alarms may have been missed: {refusal}", file=sys.stderr)
                gone = doubted
            else:
                raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("database", help="the SQLite file, which is made if there is none")
    parser.add_argument("--url", default="http://127.0.0.1:7400,http://127.0.0.1:7401", help="the gateways")
    arguments = parser.parse_args()
    token = os.environ.get("CUTWATER_TOKEN") or parser.error("set CUTWATER_TOKEN to what `cutwater token` prints")
    try:
        with Client(arguments.url, token, timeout=TIMEOUT) as client:
            run(client, sqlite3.connect(arguments.database, timeout=LOCK_TIMEOUT))
    except (Error, ValueError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
