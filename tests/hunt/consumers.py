#!/usr/bin/env python3
"""consumers.py BINARY PORT SEED SECONDS [overflow] [sinks] [revisions]: what acting on diffs relies on.

Subscriptions, leases, causes, `now()`, conditional writes, questions and revocations, under faults. Every cut is
listed, so each diff that is missing shows. Odd seeds have a short retention. With `overflow` one tenant's rows fail a
program at times, with `sinks` two HTTP sinks compete, and with `revisions` workers and shards change.
It needs nft. With `SABOTAGE=1` the checks of its record must fail.
"""

import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from consumers_model import (
    FILES,
    HUGE,
    QUERIES,
    RELATIONS,
    RUNAWAY,
    STEADY,
    TENANTS,
    WAITERS,
    Call,
    Record,
    Stream,
    applied,
    seconds,
)
from harness import events, wait_for
from rig import SABOTAGE, SEED, Hosts, Loops, counts, expect, paused, problems, verdict, without_suffixes

SECONDS, EXTRAS = float(sys.argv[4]), sys.argv[5:]
SUBJECTS = ["operator", *(f"tenant:{name}" for name in TENANTS)]
BROKEN_OFF = (OSError, http.client.HTTPException)
record = Record(retention=20 if SEED % 2 else 600, lease_seconds=2)


class Cluster(Hosts):
    def token(self, subject, **more):
        """`SUBJECT@N` was issued at that time."""
        subject, _, issued = subject.partition("@")
        return super().token(subject, **({"iat": int(issued)} if issued else {}), **more)

    def restart(self, dice, hosts=(1, 2, 3)):
        """A host hands over or crashes, and may lose all folders but its log servers'."""
        time.sleep(dice.uniform(8, 16))
        with self.restarting:
            host = dice.choice(hosts)
            folders = [node["dir"] for node in self.nodes(host=host) if node["role"] != "log"]
            dice.choice([self.stop, self.crash])(host)
            for folder in folders * dice.randrange(2):
                shutil.rmtree(folder, ignore_errors=True)
            self.launch(host)
        counts["faults"] += 1

    def spaced_fault(self, dice):
        time.sleep(dice.uniform(0, 3))
        self.fault(dice)


def call(*request):
    return cluster.call(*request, patience=300, timeout=8)


def versioned(who, method, path, body=None):
    """A change that no late attempt can undo."""
    status, reply = call(who, method, f"{path}?version={call(who, 'GET', path + '/version')[1]['version']}", body)
    expect("I4b", status in (200, 201, 204) or (method, status) == ("DELETE", 404), (who, path, status, reply))
    return reply


def change(source, rows, dice):
    tenant, vm = dice.choice(TENANTS), dice.randrange(6)
    row = {
        "busy": (tenant, vm, dice.randrange(6)),
        "firewall": (tenant, dice.choice([vm, vm, 104])),
        "waivers": (tenant, vm, int(time.time()) + dice.randint(-1, 6)),
        "weights": (RUNAWAY, HUGE) if "overflow" in EXTRAS and dice.random() < 0.5 else (tenant, 2),
    }[source]
    gone = {row, (RUNAWAY, HUGE)} & rows or dice.sample(sorted(rows), len(rows) > 18)
    return {"delete": {RELATIONS[source]: sorted(gone)}, "insert": {RELATIONS[source]: [row] * (row not in rows)}}


def writer(source, pause, most):
    def write(dice):
        # All rest for two seconds in ten, in which time alone changes the answers.
        time.sleep(dice.uniform(0, pause) + max(0, 2 - time.time() % 10))
        log, states, first = record.logs[source], record.states[source], len(record.logs[source])
        for _ in range(dice.randint(1, most)):
            is_alone = source == "waivers" and dice.random() < 0.4
            log.append(change(source, states[-1], dice) | {"meta": {"n": len(log)}} | {"alone": is_alone})
            states.append(applied(states[-1], log[-1]))
        who, path = f"source:{source}", f"/v1/sources/{source}"
        status, reply = call(
            who, "POST", path + "/batches", {"producer": "p", "seq": first, "transactions": log[first:]}
        )
        expect("W1", status == 200 and reply["position"] == len(log) - 1, reply)
        if dice.random() < 0.1:
            status, text = cluster.once(who, "GET", f"{path}/transactions?after={max(0, first - 9)}&limit=9", timeout=2)
            for entry in map(json.loads, text.splitlines() if status == 200 and isinstance(text, str) else ()):
                if "cut" in entry:
                    record.read_back[source, entry["position"]] = entry

    return write


def increment(dice):
    time.sleep(dice.uniform(0, 0.4))
    _, answer = call("tenant:c", "GET", "/v1/queries/n/answer")
    given = answer["positions"]["counter"]
    expect("W19", answer["rows"] == [[given]] * bool(given), answer)
    write = {"delete": {"n": answer["rows"]}, "insert": {"n": [[given + 1]]}, "if_positions": {"counter": given}}
    write |= {"producer": f"p{dice.getrandbits(60)}", "seq": 1}
    status, reply = call("source:counter", "POST", "/v1/sources/counter/transactions", write)
    expect("W19", status == 200 or reply["code"] == "source_changed", reply)
    record.conditions.append((given, reply["position"] if status == 200 else None))


def subscribe(who, name, queries):
    cut = versioned(who, "PUT", f"/v1/subscriptions/{name}", {"queries": queries})["cut"]
    if queries != "*":
        record.members.setdefault((who, name), []).append((cut, set(queries)))
    return cut


def change_queries(dice):
    time.sleep(dice.uniform(0, 1))
    who, method = dice.choice(SUBJECTS), dice.choice(["PUT", "DELETE"])
    versioned(who, method, "/v1/queries/passing", QUERIES["passing"] if method == "PUT" else None)
    subscription = dice.choice([(who, "some"), (who, "some"), LEASED, SUNK])
    queries = dice.sample(STEADY, dice.randint(1, 4))
    if set(queries) != record.members[subscription][-1][1]:
        # The registry has one order, so that cut has the change before it too.
        record.registered[who][subscribe(*subscription, queries)] = set(QUERIES if method == "PUT" else STEADY)


def revise(dice):
    time.sleep(dice.uniform(3, 8))
    network = FILES["network.toml"].replace("workers = 2", f"workers = {dice.randint(1, 3)}")
    cluster.define({"next.toml": network.replace("inputs.open", f"workers = {dice.randint(1, 2)}\ninputs.open")})
    words = ["reshard", dice.randint(1, 3)] if dice.random() < 0.3 else ["apply", cluster.folder / "next.toml"]
    counts[f"{words[0]}: exit {cluster.cli(*words, timeout=400).returncode}"] += 1


def follow(response, stream, until):
    """Records and gives each event with an id."""
    record.streams.append(stream)
    for kind, cursor, event in events(response):
        if cursor:
            expect("Q13", (kind == "snapshot") == (stream.after is None and not stream.events), (kind, stream))
            stream.events.append(event | {"event": kind, "cursor": cursor, "arrival": time.time()})
            yield stream.events[-1]
        elif kind != "comment":
            counts[f"{kind} {event['code']}"] += 1
            if kind == "waiting":
                expect("I9d", stream.who in WAITERS, (stream.who, event))
        if time.time() > until:
            return


class Reader:
    """Follows a subscription, and often goes back to an earlier cursor, or to the one that it has acknowledged."""

    def __init__(self, who, name):
        self.who, self.name, self.seen, self.acked = who, name, [], None

    def read(self, dice):
        time.sleep(0.1)
        path, habit = f"/v1/subscriptions/{self.name}", dice.random()
        last = self.seen and dice.choice(self.seen[-150:] if habit < 0.3 else self.seen[-1:])
        after = f"&after={last['cursor']}" if last else ""
        if self.acked and habit > 0.9:
            last, after = self.acked, "&after=acked&replay=false"
        target = f"{path}/events?progress_ms=300{after}"
        with suppress(*BROKEN_OFF), closing(cluster.send(f"{self.who}#{self.name}", "GET", target, timeout=7)) as reply:
            if reply.status == 200:
                stream = Stream(self.who, self.name, last["cut"] if last else None)
                for event in follow(reply, stream, time.time() + dice.uniform(1, 6)):
                    self.seen.append(event)
                if stream.events and dice.random() < 0.15:
                    self.acknowledge(stream.events[-1])
            elif reply.status != 503:
                is_old = last and last is not self.acked and time.time() - seconds(last) > record.retention
                expect("U2", reply.status == 410 and is_old, (self.who, target, reply.status, reply.read(), last))
                self.seen = []

    def acknowledge(self, event):
        status, reply = call(self.who, "POST", f"/v1/subscriptions/{self.name}/acks", {"cursor": event["cursor"]})
        expect("U2", status == 204 or (status == 410 and time.time() - seconds(event) > record.retention), reply)
        if status == 204 and (not self.acked or self.acked["cut"] < event["cut"]):
            self.acked = event

    def has_all(self):
        return any(event["cut"] >= final for event in self.seen[-1:])


LEASED, SUNK = ("tenant:a", "leased"), ("operator", "sunk")
attempted, confirmed = [], []


def compete(dice):
    """Takes the lease if it is free, acknowledges with it, and stalls beyond its end before one more attempt."""
    time.sleep(0.2)
    (who, name), sent, least = LEASED, time.time(), max(confirmed)
    target = f"/v1/subscriptions/{name}/events?after=acked&replay=false"
    target += f"&lease={record.lease_seconds}s&renew=acks&progress_ms=300"

    def acknowledge(event):
        sent, body = time.time(), {"cursor": event["cursor"], "lease": number}
        attempted.append(event["cut"])
        status, reply = cluster.once(who, "POST", f"/v1/subscriptions/{name}/acks", body, timeout=4)
        counts[f"acks with a lease: {status}"] += 1
        if status == 204:
            record.acks.append(Call(number, sent, time.time()))
            confirmed.append(event["cut"])

    with suppress(*BROKEN_OFF), closing(cluster.send(who, "GET", target, timeout=7)) as reply:
        expect("U2", reply.status in (200, 409, 503), lambda: (target, reply.status, reply.read()))
        if reply.status != 200:
            return
        number, stream = int(reply.getheader("Cutwater-Lease")), Stream(who, name, least)
        record.leases.append(Call(number, sent, time.time()))
        for event in follow(reply, stream, time.time() + dice.uniform(1, 4)):
            expect("U3", event["lease"] == number, event)
            if len(stream.events) == 1:
                # An acknowledgement without an answer may have taken effect.
                stream.others = [cut for cut in attempted if least < cut < event["cut"]]
            if dice.random() < 0.03:
                acknowledge(event)
        for event in stream.events[-2:]:
            acknowledge(event)
            time.sleep(dice.uniform(1, 3))


def ask(dice):
    time.sleep(dice.uniform(0, 0.6))
    reader = dice.choice(readers)
    event = dice.choice(seen) if (seen := reader.seen[-30:]) and dice.randrange(2) else None
    at = {"cursor": event["cursor"]} if event else {}
    if reader.who == "operator":
        sources = dice.sample(["busy", "firewall", "waivers"], dice.randint(1, 3))
        supposed = {source: change(source, record.states[source][-1], dice) for source in sources}
        status, reply = cluster.once("operator", "POST", "/v1/ask", {"suppose": supposed} | at, timeout=4)
        if status == 200:
            record.suppositions.append((supposed, reply))
    query = dice.choice(sorted(QUERIES))
    status, reply = cluster.once(reader.who, "POST", "/v1/ask", {"rules": QUERIES[query]} | at, timeout=4)
    counts[f"ask: {status}"] += 1
    if status == 200:
        # The reply has the cut's cursor. In the id of a `progress` event, a suffix follows that.
        named = {"cut": event["cut"], "cursor": without_suffixes(event["cursor"])} if event else {}
        expect("X6", reply | named == reply, (at, reply))
        record.questions.append((reader.who, query, reply))


revoked = []


def revoke(dice):
    time.sleep(dice.uniform(0, 2))
    subject, issued = f"tenant:r{len(revoked)}", int(time.time()) - 1
    expect("S16", call("operator", "POST", "/v1/revocations", {"subject": subject})[0] == 204)
    revoked.append(f"{subject}@{issued}")


def use_revoked(dice):
    time.sleep(0.1)
    for who in revoked[-1:] + dice.sample(revoked, bool(revoked)):
        status, reply = cluster.once(who, "GET", "/v1/queries", timeout=1)
        expect("S16", status in (401, 503, None), (who, status, reply))


def list_cuts(_):
    time.sleep(0.3)
    status, cuts = cluster.once("operator", "GET", f"/v1/cuts?after={max(record.cuts, default=0)}", timeout=2)
    for cut in cuts if status == 200 else ():
        record.cuts[cut["cut"]] = cut | {"arrival": time.time()}


class Receiver(BaseHTTPRequestHandler):
    """Takes a sink's POST only if it follows its own cursor."""

    stream, lock = Stream(*SUNK, None), threading.Lock()

    def do_POST(self):
        with suppress(OSError, ValueError):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            with self.lock:
                own = self.stream.events[-1]["cursor"] if self.stream.events else None
                # A sink that starts may ask for the cursor, by an empty diff that leads nowhere.
                is_question = (event["event"], event["cursor"], event["changes"]) == ("diff", own, {})
                if event["previous"] == own and not is_question:
                    self.stream.events.append(event | {"arrival": time.time()})
                    counts[f"sunk {event['event']}"] += 1
            if random.random() < 0.99:
                self.send_response(200 if event["previous"] == own else 409)
                self.end_headers()
                self.wfile.write(json.dumps({"cursor": own}).encode())

    def log_message(self, *_):
        pass


def run_sink(dice):
    command = [
        cluster.binary,
        "sink",
        "http",
        SUNK[1],
        "--lease",
        "2s",
        "--to",
        f"http://127.0.0.1:{receiver.server_port}",
    ]
    sink = subprocess.Popen(command, env=cluster.access(), stderr=subprocess.PIPE, text=True)
    time.sleep(dice.uniform(2, 10))
    with paused(sink.pid):
        time.sleep(dice.uniform(0, 4))
    time.sleep(dice.uniform(2, 10))
    has_ended = sink.poll() is not None
    sink.kill()
    expect("U6", not has_ended, sink.communicate()[1][-600:])


receiver = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=receiver.serve_forever, daemon=True).start()
with Cluster(FILES, "--retention", f"{record.retention}s") as cluster:
    cluster.register("c", "n", ".decl q(x: number) .output q q(x) :- n(x).")
    for who in SUBJECTS:
        for name in STEADY:
            versioned(who, "PUT", f"/v1/queries/{name}", QUERIES[name])
        subscribe(who, "some", STEADY)
        subscribe(who, "all", "*")
    subscribe(*LEASED, STEADY)
    subscribe(*SUNK, STEADY)
    start = call(LEASED[0], "GET", "/v1/queries/exposed/answer")[1]
    while start["cut"] < record.members[LEASED][0][0]:
        start = call(LEASED[0], "GET", "/v1/queries/exposed/answer")[1]
    Reader(*LEASED).acknowledge(start)
    confirmed.append(start["cut"])
    readers = [Reader(who, name) for who in SUBJECTS for name in ("some", "all")]
    writers = [writer("busy", 0.1, 3), writer("firewall", 0.3, 4), writer("waivers", 0.4, 3), writer("weights", 8, 1)]
    with Loops(list_cuts, *(reader.read for reader in readers), *[run_sink] * 2 * ("sinks" in EXTRAS)):
        with Loops(*writers, increment, increment, change_queries, compete, compete, ask, revoke, use_revoked):
            with Loops(cluster.spaced_fault, cluster.restart, *[revise] * ("revisions" in EXTRAS)):
                time.sleep(SECONDS)
            cluster.settle()
            time.sleep(10)
        while (RUNAWAY, HUGE) in record.states["weights"][-1]:
            writers[-1](random.Random())
        written = {source: len(log) - 1 for source, log in record.logs.items() if source != "counter"}
        expect("B3", wait_for(lambda: written.items() <= record.cuts[max(record.cuts)]["positions"].items(), 90))
        final = max(record.cuts)
        for reader in readers:
            expect("B3", wait_for(reader.has_all, 90), lambda: (reader.who, cluster.cli("status").stdout[-800:]))
        if "sinks" in EXTRAS:
            lag = lambda: call(SUNK[0], "GET", f"/v1/subscriptions/{SUNK[1]}")[1]["lag_ms"] / 1000  # noqa: E731
            expect("U6", wait_for(lambda: time.time() - lag() >= seconds(record.cuts[final]), 120), "a sink is behind")
    list_cuts(None)
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    cluster.crash()
    record.streams.append(Receiver.stream)
    spoilt = record.sabotage() if SABOTAGE else set()
    record.judge()
    if unnoticed := spoilt - set(problems):
        print("the sabotage of these went unnoticed:", unnoticed)
    for promise in ("I2", "L15", "Q29", "U1", "U4", "W17", "X6"):
        expect("evidence", counts[promise], f"nothing was held to {promise}")
    if problems and not SABOTAGE:
        os.environ["KEEP"] = "1"
        (cluster.folder / "record.json").write_text(json.dumps([record.cuts, *map(vars, record.streams)]))
        (cluster.folder / "members.txt").write_text(repr(record.members))
        print("kept", cluster.folder)
verdict()
