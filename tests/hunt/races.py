#!/usr/bin/env python3
"""races.py BINARY PORT SEED SECONDS: clients that race for one name, and attempts that arrive long after they were
given up.

Three writers share each producer, by `consecutive`. Writes are held up half sent, and fenced by an empty one. Old
attempts of `PUT`, `DELETE` and acknowledgements come again. Two operators apply revisions at once. Beside the faults of
`rig.py`, connections are reset, nodes run out of files, their writes are torn by a limit on a file's size, and folders
are lost. It needs nft. With `SABOTAGE=1` it must fail.
"""

import http.client
import json
import os
import random
import resource
import shutil
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest.mock import ANY
from urllib.parse import urlsplit

from harness import events, wait_for
from rig import SABOTAGE, Hosts, Loops, Subscriber, counts, expect, filtered, problems, verdict
from script import PORT

SECONDS, SHARED = float(sys.argv[4]), ["p0", "p1"]
FILES = {"s.dl": ".decl reg(name: symbol, stamp: number, pad: symbol)"}
WRITES = "/v1/sources/s/transactions"
stamps = iter(range(1, 1 << 60))
# By stamp, each write that was sent and its outcome. By position, what the log has. By producer, the highest `seq` that
# anyone has heard of.
sent, log, heard = {}, {}, Counter()
producers_read, ghosts, applied, refused = [], [], {}, set()


def network(tag):
    rules = (
        ".decl reg(name: symbol, stamp: number, pad: symbol) .input reg .decl out(name: symbol, stamp: "
        f'number) .output out\nout(n, s) :- reg(n, s, _). out("tag", {tag}).'
    )
    return {
        f"p{tag}.dl": rules,
        f"n{tag}.toml": (
            f'[sources.s]\nschema = "s.dl"\nkeys.reg = ["name"]\n[programs.p]\nrules = "p{tag}.dl"\n'
            'inputs.reg = "s.reg"\n[views.out]\nfrom = "p.out"\npublic = true\n'
        ),
    }


def transaction(producer, seq, dice):
    stamp = next(stamps)
    sent[stamp] = None
    pad = dice.randbytes(dice.choice([0, 0, 0, 100, 20000])).hex()
    return stamp, {
        "producer": producer,
        "seq": seq,
        "checkpoint": str(stamp),
        "insert": {"reg": [[producer, stamp, pad]]},
    }


def race(dice):
    time.sleep(dice.uniform(0, 0.03))
    producer = dice.choice(SHARED)
    least = heard[producer]
    status, latest = cluster.once("source:s", "GET", f"/v1/sources/s/producers/{producer}", timeout=3)
    if not expect("W9", status in (200, 404, 503, None), (status, latest)) or status not in (200, 404):
        return time.sleep(0.1)
    seq = latest["seq"] if status == 200 else 0
    expect("W9", seq >= least, (producer, least, latest))
    if seq:
        producers_read.append((producer, latest))
    stamp, body = transaction(producer, seq + dice.choice([1, 1, 1, 1, 2]), dice)
    status, answer = sent[stamp] = cluster.once("source:s", "POST", WRITES, body | {"consecutive": True}, timeout=3)
    expect("W4", status in (200, 409, 503, None), (status, answer))
    heard[producer] = max(heard[producer], body["seq"] if status == 200 else seq)


def fence(dice):
    """A write stalls before its last byte, which then races the empty write that is to end the doubt."""
    heard["fenced"] += 1
    stamp, body = transaction("fenced", heard["fenced"], dice)
    data, url = json.dumps(body).encode(), urlsplit(dice.choice(cluster.urls()))
    head = (
        f"POST {WRITES} HTTP/1.1\r\nHost: {url.netloc}\r\nOrigin: http://o\r\nAuthorization: "
        f"Bearer {cluster.token('source:s')}\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n"
    )

    def stall(seconds):
        with suppress(OSError), socket.create_connection((url.hostname, url.port), timeout=5) as link:
            link.sendall(head.encode() + data[:-1]), time.sleep(seconds), link.sendall(data[-1:]), link.recv(100)

    threading.Thread(target=stall, args=(dice.choice([0, 0.02, 0.02, 1]),), daemon=True).start()
    time.sleep(0.02)
    status, answer = cluster.call(
        "source:s", "POST", WRITES, {"producer": "fenced", "seq": body["seq"]}, patience=200, timeout=3
    )
    expect("W3", status in (200, 409), (status, answer))
    sent[stamp] = (409, "fenced") if status == 200 else (200, None)
    counts["fenced" if status == 200 else "overtaken"] += 1


def tail(dice):
    time.sleep(0.1)
    after = max(0, len(log) - dice.randrange(5))
    with suppress(OSError, http.client.HTTPException):
        response = cluster.send("operator", "GET", f"{WRITES}?after={after}&limit=1000", timeout=5)
        text = response.read()
        expect("W11", response.status in (200, 503), (response.status, text[:300]))
        for position, line in enumerate(text.splitlines() if response.status == 200 else (), after + 1):
            entry = json.loads(line)
            entry["stamp"] = next((row[1] for row in entry.pop("insert", {}).get("reg", [])), None)
            expect("W1", entry["position"] == position and log.setdefault(position, entry) == entry, (position, entry))


def owner(tenant):
    """One query that is replaced again and again. What is read must be what the last answered request left."""
    who, path = f"tenant:{tenant}", "/v1/queries/q"

    def call(*request):
        return cluster.call(who, *request, patience=200, timeout=3)

    old_cursors = []

    def change(method, text):
        """A late attempt that changes nothing is answered too, and so may end the version."""
        for attempt in range(100):
            status, version = call("GET", path + "/version")
            expect("Q2", status == 200 and (attempt or version["exists"] == (method == "DELETE")), (status, version))
            request = (method, f"{path}?version={version['version']}", text)
            status, answer = call(*request)
            if status != 409 or answer["code"] != "version_conflict":
                break
        expect("Q1", status in ((200, 201) if text else (204, 404)), (request, status, answer))
        ghosts.append((who, *request))

    def resumed():
        """The status of `after=acked`, and the cut of the first event."""
        for _ in range(200):
            with suppress(OSError, http.client.HTTPException):
                response = cluster.send(who, "GET", "/v1/watch?queries=q&after=acked&progress_ms=10", timeout=4)
                first = (
                    next((event for _, cursor, event in events(response) if cursor), None)
                    if response.status == 200
                    else None
                )
                response.close()
                if first or response.status not in (200, 503):
                    return response.status, first and first["cut"]
            time.sleep(0.2)
        return None, None

    def own(dice):
        stamp = next(stamps)
        text = f'.decl a(mine: number, stamp: number) .output a a({stamp}, 0). a({stamp}, s) :- out("p0", s).'
        change("PUT", text)
        expect("Q15", (seen := resumed())[0] == 409, ("a new query has an acknowledgement", seen))
        answers = []
        for _ in range(dice.randint(1, 3)):
            status, answer = call("GET", path + "/answer")
            if expect("Q2", status == 200 and {row[0] for row in answer["rows"]} == {stamp}, (stamp, status, answer)):
                answers.append(answer)
            time.sleep(dice.uniform(0, 0.2))
        for answer in reversed(answers):
            request = ("POST", "/v1/acks", {"queries": ["q"], "cursor": answer["cursor"]})
            expect("Q15", (reply := call(*request))[0] == 204, reply)
            ghosts.append((who, *request))
        if answers:
            expect("Q15", (seen := resumed())[0] == 200 and seen[1] > answers[-1]["cut"], (seen, answers[-1]))
        if old_cursors:
            reply = call("POST", "/v1/acks", {"queries": ["q"], "cursor": dice.choice(old_cursors[-3:])})
            expect("Q17", reply[0] in (204, 410), reply)
        expect(
            "Q1",
            (reply := call("GET", "/v1/queries"))[0] == 200 and [query["text"] for query in reply[1]] == [text],
            reply,
        )
        change("DELETE", None)
        expect("Q2", (reply := call("GET", path + "/answer"))[0] == 404, reply)
        old_cursors.extend(answer["cursor"] for answer in answers)

    return own


def haunt(dice):
    time.sleep(0.03)
    if ghosts:
        reply = cluster.once(*dice.choice(ghosts[-20:]), timeout=2)
        expect("late attempts", reply[0] in (200, 201, 204, 404, 409, 410, 503, None), reply)


def revise(dice):
    time.sleep(dice.uniform(1, 5))
    tag = next(stamps)
    cluster.define(network(tag))
    ran = cluster.cli("apply", cluster.folder / f"n{tag}.toml", "--timeout", "60s", timeout=300)
    if ran.returncode and "no gateway served the request" in ran.stderr:
        # That is no refusal: after a 503 or no response, a request may have taken effect.
        counts["revisions in doubt"] += 1
    elif ran.returncode:
        refused.add(tag), print("refused:", tag, ran.stderr.strip()[-200:], flush=True)
    else:
        applied[tag] = json.loads(ran.stdout)


@contextmanager
def limited(pids, kind, limit):
    before = {}
    for pid in pids:
        with suppress(ProcessLookupError):
            before[pid] = resource.prlimit(pid, kind)
            resource.prlimit(pid, kind, (limit, before[pid][1]))
    yield
    for pid, limits in before.items():
        with suppress(ProcessLookupError):
            resource.prlimit(pid, kind, limits)


def other_fault(dice):
    time.sleep(dice.uniform(0.5, 3))
    kind, seconds, host = (
        dice.choice(["resets", "files", "files", "torn", "torn", "folders", "stop"]),
        dice.uniform(0.5, 3),
        dice.randint(1, 3),
    )
    role = dice.choice(["log", "log", "log", "gateway", "program", "query"])
    pids = cluster.pids(role, dice.choice([host, None]))
    counts["faults"] += 1
    if kind == "resets":
        with filtered(f"tcp dport {PORT}-{PORT + 80} numgen random mod 100 < 3 reject with tcp reset"):
            time.sleep(seconds)
    elif kind == "files":
        with limited(pids, resource.RLIMIT_NOFILE, dice.choice([3, 12, 20, 30])):
            time.sleep(seconds)
    elif kind == "torn":
        sizes = [0]
        with suppress(OSError):
            sizes += [
                file.stat().st_size for node in cluster.nodes(role, host) for file in Path(node["dir"]).rglob("*")
            ]
        with limited(
            pids, resource.RLIMIT_FSIZE, dice.choice([max(sizes), dice.choice(sizes), 0]) + dice.randrange(50000)
        ):
            time.sleep(seconds)
    else:
        with cluster.restarting:
            folders = [node["dir"] for node in cluster.nodes(host=host) if node["role"] != "log" and kind == "folders"]
            cluster.stop(host)
            for folder in folders:
                shutil.rmtree(folder, ignore_errors=True)
            cluster.launch(host)


first = network(0)
with Hosts(FILES | first | {"network.toml": first["n0.toml"]}, "--retention", "60s", "--shards", 2) as cluster:
    cluster.register("t", "all", ".decl a(name: symbol, stamp: number) .output a a(n, s) :- out(n, s).")
    subscriber = Subscriber(cluster, "tenant:t", "all")
    with Loops(tail, haunt), Loops(*[race] * 6, fence, owner("a"), owner("b"), owner("c"), revise, revise):
        with Loops(cluster.fault, other_fault):
            time.sleep(SECONDS)
        cluster.settle()
    time.sleep(2)
    end = cluster.append("s")
    expect("W11", wait_for(lambda: tail(random) or len(log) >= end, 30), "the log cannot be read to its end")
    expect("B3", subscriber.reaches("s", end), lambda: cluster.cli("status").stdout[-800:])
    for host in (1, 2, 3):
        expect("I6d", "panicked" not in cluster.log(host), lambda: cluster.log(host).partition("panicked")[2][:600])
    os.environ["KEEP"] = "1" * bool(problems)

positions, states, seqs = {}, [{}], Counter()
for position, entry in sorted(log.items()):
    producer, stamp = entry.get("producer"), entry["stamp"]
    if producer:
        expect("W4", entry["seq"] == seqs[producer] + 1, entry)
        seqs[producer] = entry["seq"]
    expect("I1c", not stamp or positions.setdefault(stamp, position) == position, entry)
    states.append(states[-1] | ({producer: stamp} if stamp else {}))
for stamp, (status, answer) in sent.items():
    if status == 200:
        expect(
            "I1b",
            stamp in positions and answer in (None, {"position": positions[stamp], "history": ANY}),
            (stamp, answer, positions.get(stamp)),
        )
    elif status == 409:
        expect("W3", stamp not in positions, (stamp, answer, positions.get(stamp)))
for producer, latest in producers_read:
    entry = log[latest["position"]]
    expect(
        "W9",
        (entry["producer"], entry["seq"], str(entry["stamp"])) == (producer, latest["seq"], latest["checkpoint"]),
        (latest, entry),
    )
tags = {1: 0} | {change["revision"]: tag for tag, change in applied.items()}
expect("R1", len(tags) == len(applied) + 1, applied)
for event, answers in subscriber.states():
    rows = dict(answers["all"])
    tag = rows.pop("tag")
    expect(
        "I2",
        len(answers["all"]) == len(rows) + 1 and rows == states[max(0, event["positions"]["s"] - bool(SABOTAGE))],
        (event, rows),
    )
    expect(
        "I8a",
        tags.setdefault(event["revision"], tag) == tag
        and all(
            (event["cut"] >= change["cut"]) == (event["revision"] >= change["revision"]) for change in applied.values()
        ),
        event,
    )
    expect("R2", tag not in refused, (tag, event))
expect("R5", len(set(tags.values())) == len(tags), tags)
counts.update(revisions=len(applied), refusals=len(refused))
verdict()
