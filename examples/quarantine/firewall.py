"""Takes the POSTs of `cutwater sink http`, and quarantines and releases each port that `alarms` reports, exactly once.

README.md shows how to run it. The sink sees to retries, order and failover, so all that is left is one transaction.
The table `actions` is an outbox, from which firewalls would be changed in order.
"""

import argparse
import base64
import hmac
import json
import sqlite3
import time
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

QUERY = "alarms"
MAX_AGE = 300
"""A signature is good for so many seconds."""
SCHEMA = """
CREATE TABLE IF NOT EXISTS quarantined (vm TEXT, port INTEGER, PRIMARY KEY (vm, port));
CREATE TABLE IF NOT EXISTS actions (id INTEGER PRIMARY KEY, cut INTEGER, action TEXT, vm TEXT, port INTEGER);
CREATE TABLE IF NOT EXISTS applied (id INTEGER PRIMARY KEY CHECK (id = 1), cursor TEXT);
INSERT OR IGNORE INTO applied VALUES (1, NULL);
"""


def apply(db: sqlite3.Connection, event: dict[str, Any]) -> bool:
    """Acts on an event, if it follows the last one."""
    change = event["changes"].get(QUERY, {})
    begun, ended = ({*map(tuple, change.get(sign, []))} for sign in ("insert", "delete"))
    with db:
        if not db.execute("UPDATE applied SET cursor = :cursor WHERE cursor IS :previous", event).rowcount:
            return False
        # Then the inserts are its whole answer, which is empty if the subscription no longer has it.
        if event["event"] == "snapshot" or QUERY in event.get("added", []) + event.get("removed", []):
            held = set(db.execute("SELECT vm, port FROM quarantined"))
            begun, ended = begun - held, held - begun
        actions = [("release", *row) for row in sorted(ended)] + [("quarantine", *row) for row in sorted(begun)]
        db.executemany("DELETE FROM quarantined WHERE vm = ? AND port = ?", ended)
        db.executemany("INSERT INTO quarantined VALUES (?, ?)", begun)
        db.executemany("INSERT INTO actions VALUES (NULL, ?, ?, ?, ?)", [(event["cut"], *it) for it in actions])
    for action in actions:
        print(f"cut {event['cut']}:", *action, flush=True)
    return True


def serve(database: str, key: bytes, port: int) -> None:
    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            sent = int(self.headers.get("webhook-timestamp", 0))
            signed = f"{self.headers['webhook-id']}.{sent}.".encode() + body
            expected = b"v1," + base64.b64encode(hmac.digest(key, signed, "sha256"))
            is_signed = hmac.compare_digest(expected, self.headers.get("webhook-signature", "").encode())
            if not is_signed or abs(time.time() - sent) > MAX_AGE:
                self.send_error(401)
                return
            with closing(sqlite3.connect(database, timeout=60)) as db:
                self.send_response(200 if apply(db, json.loads(body)) else 409)
                (cursor,) = db.execute("SELECT cursor FROM applied").fetchone()
            self.end_headers()
            self.wfile.write(json.dumps({"cursor": cursor}).encode())

    with closing(sqlite3.connect(database)) as db:
        db.executescript(SCHEMA)
    ThreadingHTTPServer(("127.0.0.1", port), Receiver).serve_forever()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", help="the SQLite file, which is made if there is none")
    parser.add_argument("--key-file", type=Path, required=True, help="the same as the sink's")
    parser.add_argument("--port", type=int, default=7500)
    arguments = parser.parse_args()
    secret = arguments.key_file.read_bytes().strip()
    if secret.startswith(b"whsec_"):
        secret = base64.b64decode(secret.removeprefix(b"whsec_") + b"==")
    serve(arguments.database, secret, arguments.port)
