"""Quarantines each port that the query `alarms` reports, and releases it when the alarm clears: each exactly once.

With `cutwater demo` running, and the client installed:

    CUTWATER_TOKEN=$(cutwater token tenant:acme) python examples/quarantine/agent.py quarantine.db

Kill it whenever you like. An event's actions and its cursor are stored in one transaction, so it starts again after the
last event that took effect. The table `actions` is an outbox, from which firewalls would be changed in order.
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
PASSING_QUOTAS = ("too_many_connections", "too_many_requests", "too_many_streams")
SCHEMA = """
CREATE TABLE IF NOT EXISTS quarantined (vm TEXT, port INTEGER, PRIMARY KEY (vm, port));
CREATE TABLE IF NOT EXISTS actions (id INTEGER PRIMARY KEY, cut INTEGER, action TEXT, vm TEXT, port INTEGER);
CREATE TABLE IF NOT EXISTS applied (id INTEGER PRIMARY KEY CHECK (id = 1), cursor TEXT);
"""


def apply(db: sqlite3.Connection, event: Event) -> None:
    begun, ended = event.changes[QUERY].insert, event.changes[QUERY].delete
    if event.kind == "snapshot":
        held = frozenset(db.execute("SELECT vm, port FROM quarantined"))
        begun, ended = begun - held, held - begun
    actions = [("release", *row) for row in sorted(ended)] + [("quarantine", *row) for row in sorted(begun)]
    with db:
        db.executemany("DELETE FROM quarantined WHERE vm = ? AND port = ?", ended)
        db.executemany("INSERT INTO quarantined VALUES (?, ?)", begun)
        db.executemany("INSERT INTO actions VALUES (NULL, ?, ?, ?, ?)", [(event.cut, *action) for action in actions])
        db.execute("REPLACE INTO applied (id, cursor) VALUES (1, ?)", (event.cursor,))
    for action in actions:
        print(f"cut {event.cut}:", *action, flush=True)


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
    cursor: str | None = (db.execute("SELECT cursor FROM applied").fetchone() or (None,))[0]
    return cursor


def follow(client: Client, db: sqlite3.Connection) -> None:
    cursor = stored_cursor(db)
    # It may have been killed between storing this and saying so.
    is_acknowledged = not cursor or acknowledge(client, cursor)
    for event in client.watch(QUERY, after=cursor):
        if event.kind != "progress":
            apply(db, event)
            # Now the cursor stays good however long the agent is away.
            is_acknowledged = acknowledge(client, event.cursor)
        elif not is_acknowledged and (is_acknowledged := acknowledge(client, event.cursor)):
            # The stored cursor has expired, and the next alarm may be days away.
            apply(db, event)


def run(client: Client, db: sqlite3.Connection) -> None:
    db.executescript(SCHEMA)
    doubted = None
    while True:
        try:
            follow(client, db)
        except Unavailable as error:
            print(f"still trying: {error}", file=sys.stderr)
        except Refused as refusal:
            if refusal.code in PASSING_QUOTAS:
                print(f"still trying: {refusal}", file=sys.stderr)
                time.sleep(1)
            elif refusal.code == "cursor_gone" and stored_cursor(db) != doubted:
                # Perhaps only some later `progress` was undone, and the stored cursor is still good.
                doubted = stored_cursor(db)
            elif refusal.code == "cursor_gone":
                # What happened since is lost, but a snapshot of the present says what is left to do.
                print(f"alarms may have been missed: {refusal}", file=sys.stderr)
                with db:
                    db.execute("UPDATE applied SET cursor = NULL")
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
            run(client, sqlite3.connect(arguments.database))
    except (Error, ValueError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
