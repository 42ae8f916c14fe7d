#!/usr/bin/env python3
"""edges.py BINARY PORT SEED SECONDS: the promises that the other checkers leave out, most of them under load and
faults.

Beside the usual faults, bytes of the links between hosts are altered. It needs root, nft and `promtool`. With
`SABOTAGE=1` it must fail.
"""

import http.client
import ipaddress
import json
import os
import re
import shutil
import socket
import stat
import subprocess
import sys
import threading
import time
from contextlib import suppress
from unittest.mock import ANY
from urllib.parse import urlsplit

from harness import wait_for
from rig import SABOTAGE, Hosts, Loops, Subscriber, counts, expect, filtered, paused, verdict
from script import BINARY, PORT, Cluster

SECONDS, TENANTS, CANARY = float(sys.argv[4]), ["ann", "bob"], "canary-in-clear"
ODD = [
    "",
    " ",
    " a ",
    '"',
    '"a"',
    "'",
    "\\",
    "\\t",
    "a,b",
    "é",
    "\U0001f30a",
    "007",
    "-0",
    "null",
    "#",
    "\x01",
    "\ufeffa",
    "\u2028",
    "a\x7f",
    CANARY,
]
NO_ADDRESSES = [
    "",
    "10.0.0",
    "10.0.0.256",
    "10.0.0.0/33",
    "::/129",
    "10.0.0.0/",
    "/8",
    "x",
    " 10.0.0.1",
    "10.0.0.0/-1",
    "1::2::3",
]
RULES = """.decl edge(t: symbol, a: number, b: number) .decl host(t: symbol, ip: symbol) .decl block(cidr: symbol) .input edge, host, block
.decl reach(t: symbol, a: number, b: number) .decl inside(t: symbol, ip: symbol, cidr: symbol) .output reach, inside
reach(t, a, b) :- edge(t, a, b).
reach(t, a, c) :- reach(t, a, b), edge(t, b, c).
inside(t, ip, c) :- host(t, ip), block(c), cidr_contains(c, ip).
"""  # noqa: E501
SCHEMA = (
    ".decl edge(t: symbol, a: number, b: number) .decl host(t: symbol, ip: symbol) .decl block(cidr: "
    "symbol) .decl note(t: symbol, text: symbol)\n"
)
INPUTS = "".join(f'inputs.{name} = "s.{name}"\n' for name in ("edge", "host", "block"))
VIEWS = {"host": "s.host", "note": "s.note", "reach": "one.reach", "inside": "one.inside", "inside2": "two.inside"}
TABLES = [
    '[sources.s]\nschema = "SCHEMA"\n',
    f'[programs.one]\nrules = "RULES"\n{INPUTS}',
    f'[programs.two]\nrules = "RULES"\nworkers = 2\n{INPUTS}',
    '[views.block]\nfrom = "s.block"\npublic = true\n',
    *(f'[views.{name}]\nfrom = "{origin}"\ntenant_column = "t"\n' for name, origin in VIEWS.items()),
    "[quotas.racer]\nqueries = 3\n",
    "[quotas.narrow]\nstreams = 3\nwatched_queries = 4\n",
    "[quotas.few]\nconnections = 4\n",
    "[quotas.hasty]\nrequests = 2\n",
]
PAIRS = ".decl a(ip: symbol, c: symbol) .output a "
QUERIES = {
    "one": PAIRS + "a(i, c) :- inside(_, i, c).",
    "two": PAIRS + "a(i, c) :- inside2(_, i, c).",
    "own": PAIRS
    + ".decl later(ip: symbol) later(i) :- host(_, i). a(i, c) :- later(i), block(c), cidr_contains(c, i).",
    "outside": ".decl a(ip: symbol) .output a a(i) :- host(_, i), 0 = count : { block(c), cidr_contains(c, i) }.",
    "note": ".decl a(text: symbol, n: number) .output a a(x, strlen(x)) :- note(_, x).",
    "reach": ".decl a(a: number, b: number) .output a a(x, y) :- reach(_, x, y).",
}
states, stamps = [{name: frozenset() for name in ("edge", "host", "block", "note")}], iter(range(1, 1 << 60))
"""The source at each position."""


def network(dice=None, extra="", schema=SCHEMA, rules=RULES):
    """With dice, in other words that mean the same."""
    names, tables = (f"s{next(stamps)}.dl", f"r{next(stamps)}.dl") if dice else ("s.dl", "r.dl"), [*TABLES, extra]
    if dice:
        dice.shuffle(tables)
        tables, schema, rules = (
            [f"# {dice.random()}\n\n{table}" for table in tables],
            f"/* é */\n{schema}",
            f"// {dice.random()}\n" + rules.replace(", ", " ,\n  "),
        )
    return {
        "network.toml": "".join(tables).replace("SCHEMA", names[0]).replace("RULES", names[1]),
        names[0]: schema,
        names[1]: rules,
    }


def folder_of(files=None):
    (folder := cluster.folder / f"f{next(stamps)}").mkdir()
    for name, text in (files or {}).items():
        (folder / name).write_text(text)
    return folder


def contains(block, address):
    if block in NO_ADDRESSES or address in NO_ADDRESSES:
        return False
    block, address = (ipaddress.ip_network(text, strict=False) for text in (block, address))
    return block.version == address.version and address.subnet_of(block)


def distances(state, tenant):
    edges = {(a, b) for t, a, b in state["edge"] if t == tenant}
    found, front, steps = {}, edges, 1
    while front:
        found |= dict.fromkeys(front, steps)
        front, steps = {(a, c) for a, b in front for x, c in edges if x == b} - set(found), steps + 1
    return found


def model(state, tenant):
    hosts = {ip for t, ip in state["host"] if t == tenant}
    inside = {(ip, block) for ip in hosts for (block,) in state["block"] if contains(block, ip)}
    return {
        "one": inside,
        "two": inside,
        "own": inside,
        "outside": {(ip,) for ip in hosts - {ip for ip, _ in inside}},
        "reach": set(distances(state, tenant)),
        "note": {(text, len(text.encode())) for t, text in state["note"] if t == tenant},
    }


def address(dice, is_block):
    bits = dice.choice([32, 32, 128])
    number = (
        dice.choice([0, (1 << bits) - 1, 10 << bits - 8, 0xFFFF0A000000 % (1 << bits)])
        ^ 1 << dice.randrange(bits)
        ^ dice.randrange(2)
    )
    text = str((ipaddress.IPv4Address if bits == 32 else ipaddress.IPv6Address)(number))
    return (
        dice.choice(NO_ADDRESSES)
        if dice.random() < 0.1
        else f"{text}/{dice.randint(0, bits)}"
        if dice.random() < (0.9 if is_block else 0.2)
        else text
    )


def write(dice):
    tenant, state = dice.choice(TENANTS), states[-1]
    come = {
        "edge": (tenant, dice.randrange(12), dice.randrange(12)),
        "host": (tenant, address(dice, False)),
        "block": (address(dice, True),),
        "note": (tenant, dice.choice(ODD)),
    }
    gone = {
        name: dice.sample(sorted(rows), dice.randint(0, 3)) if len(rows) > (8 if name == "block" else 24) else []
        for name, rows in state.items()
    }
    states.append({name: rows - set(gone[name]) | {come[name]} for name, rows in state.items()})
    body = {
        "producer": "p",
        "seq": len(states) - 1,
        "delete": gone,
        "insert": {name: [row] for name, row in come.items()},
    }
    outcome = cluster.call("source:s", "POST", "/v1/sources/s/transactions", body, timeout=3, patience=200)
    expect("W1", outcome == (200, {"position": len(states) - 1, "history": ANY}), outcome) or os._exit(1)
    time.sleep(0.02)


def alter_links(dice):
    """On loopback no checksum is tested, so the altered bytes reach the node."""
    time.sleep(dice.uniform(3, 10))
    counts["alterations of links"] += 1
    with filtered(
        f"tcp {dice.choice(['sport', 'dport'])} {PORT + 1}-{PORT + 80} numgen random mod 100 < 3 "
        f"@th,{8 * dice.randint(32, 100)},8 set {dice.randrange(256)}"
    ):
        time.sleep(dice.uniform(0.3, 2))


def capture():
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    while packet := tap.recv(70000):
        if CANARY.encode() in packet:
            ports = {int.from_bytes(packet[at : at + 2], "big") for at in (20, 22)}
            expect("S7", ports & {PORT, PORT + 200, PORT + 201}, f"a row is in clear between the ports {ports}")


def replay(dice):
    """What `show` prints at a cut gives, by `eval`, the views at that cut."""
    time.sleep(2)
    status, first = cluster.once("operator", "GET", "/v1/relations/s/edge", timeout=10)
    if status != 200:
        return
    folder, state = folder_of(), states[first["positions"]["s"]]
    for name in state:
        with open(folder / f"s.{name}.facts", "wb") as file:
            shown = subprocess.run(
                [BINARY, "show", f"s.{name}", "--at", first["cursor"]],
                stdout=file,
                stderr=subprocess.DEVNULL,
                env=cluster.access(),
            )
        if shown.returncode:
            return counts.update(["commands that gave up"])
    done = cluster.cli("eval", cluster.folder / "network.toml", "-F", folder, "-D", folder)
    if expect("L9", done.returncode == 0, done.stderr):
        for view, query in [("inside", "one"), ("inside2", "two"), ("reach", "reach"), ("note", "note")]:
            wanted = {
                "\t".join(map(str, (t, *row[: 1 if view == "note" else 2])))
                for t in TENANTS
                for row in model(state, t)[query]
            }
            found = set((folder / f"{view}.csv").read_bytes().decode().split("\n")[:-1])
            expect("L9", found == wanted, (view, found ^ wanted))
    shutil.rmtree(folder)


published = ""


def revise(dice):
    global published
    time.sleep(2)

    def revision():
        return cluster.call("operator", "GET", "/v1/network", patience=200, timeout=10)[1]["revision"]

    def apply(files):
        return cluster.cli("apply", folder_of(files) / "network.toml", timeout=300)

    before, kind = revision(), dice.choice(["R9", "R2", "L8"])
    if kind == "R9":
        done = apply(network(dice, published))
        expect("R9", " builds " not in done.stderr, done.stderr)
    elif kind == "R2":
        keyed = network(None, published)
        keyed["network.toml"] = keyed["network.toml"].replace('schema = "s.dl"', 'schema = "s.dl"\nkeys.note = ["t"]')
        done = apply(
            dice.choice(
                [
                    keyed,
                    network(None, published, schema=SCHEMA.replace("text: symbol", "text: symbol, more: number")),
                    network(None, published, rules=RULES + "reach(t, a, b) :- !reach(t, a, b), edge(t, a, b)."),
                ]
            )
        )
        expect("R2", done.returncode == 1 and revision() == before, done.stderr)
    else:
        published = "" if published else '[views.later]\nfrom = "s.edge"\npublic = true\n'
        for _ in range(5):
            if (done := apply(network(None, published))).returncode == 0:
                break
            expect("L8", "break" not in done.stderr, done.stderr)
        expect("L8", done.returncode == 0 and revision() == before + 1, done.stderr)


def back_up(dice):
    """The file is always one that `restore` takes, and no damaged one is."""
    time.sleep(1)
    file, floor = cluster.folder / "backup", len(states) - 2
    before = file.read_bytes() if file.exists() else None
    process = subprocess.Popen(
        [BINARY, "backup", file], env=cluster.access(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    if dice.random() < 0.5:
        time.sleep(dice.uniform(0, 0.1)), process.kill()
    if process.wait() == 1:
        expect(
            "H10", before == (file.read_bytes() if file.exists() else None), "a backup that failed has changed the file"
        )
    if not file.exists():
        return
    whole, folder = file.read_bytes(), folder_of()
    back_up.floor = floor if process.returncode == 0 else back_up.floor
    expect("H10", stat.S_IMODE(file.stat().st_mode) == 0o600, "others can read it")
    expect("H10", (done := cluster.cli("restore", file, "--data", folder / "whole")).returncode == 0, done.stderr)
    expect(
        "H11",
        cluster.cli("restore", file, "--data", folder).returncode == 1,
        "it restored into a folder that is not empty",
    )
    for n in range(6):
        at = dice.choice([dice.randrange(len(whole)), dice.randrange(40), len(whole) - dice.randint(1, 20)])
        (folder / "bad").write_bytes(
            whole[:at] if n % 2 else whole[:at] + bytes([whole[at] ^ 1 << dice.randrange(8)]) + whole[at + 1 :]
        )
        expect(
            "H11",
            (done := cluster.cli("restore", folder / "bad", "--data", folder / str(n))).returncode == 1,
            (n, at, len(whole), done.returncode, done.stderr),
        )
    shutil.rmtree(folder)


back_up.floor = 0


def explain(dice):
    time.sleep(0.5)
    tenant = dice.choice(TENANTS)
    status, answer = cluster.once(f"tenant:{tenant}", "GET", "/v1/queries/reach/answer", timeout=10)
    if status == 200:
        row, steps = (dice.randrange(12), dice.randrange(12)), distances(states[answer["positions"]["s"]], tenant)
        status, tree = cluster.once(
            "operator",
            "POST",
            "/v1/queries/reach/why",
            {"row": row, "cursor": answer["cursor"], "tenant": tenant},
            timeout=10,
        )
        if status not in (None, 503):
            facts = status == 200 and sum(node["kind"] == "fact" for node in tree["nodes"])
            expect("X4", facts == steps[row] if row in steps else status == 404, (row, steps.get(row), status, tree))


def race(dice):
    """Many ask for the last places within a quota, at all gateways."""
    name = f"q{dice.randrange(8)}"
    status, answer = cluster.once(
        "tenant:racer",
        *dice.choice([("PUT", f"/v1/queries/{name}", QUERIES["note"])] * 3 + [("DELETE", f"/v1/queries/{name}")]),
        timeout=5,
    )
    status == 429 and expect("I7b", answer.get("limit") == "queries", answer)
    status, listed = cluster.once("tenant:racer", "GET", "/v1/queries", timeout=5)
    status == 200 and expect("S14", len(listed) <= 3, f"{len(listed)} queries with a quota of 3")
    time.sleep(0.05)


def browse(dice):
    time.sleep(0.1)
    who, method, target, body = dice.choice(
        [
            ("tenant:ann", "GET", "/v1/queries/one/answer", None),
            ("tenant:bob", "GET", "/v1/watch?queries=one", None),
            ("tenant:ann", "GET", "/nowhere", None),
            ("source:s", "POST", "/v1/sources/s/transactions", '{"producer": "p", "seq": 1}'),
            ("source:s", "GET", "/v1/sources/s/producers/p", None),
        ]
    )
    with suppress(OSError, http.client.HTTPException):
        connection = http.client.HTTPConnection(urlsplit(dice.choice(cluster.urls())).netloc, timeout=5)
        connection.request(
            method,
            target,
            body,
            {
                "Origin": "https://example.com",
                "Authorization": f"Bearer {cluster.token(who)}",
                "Content-Type": "application/json",
            },
        )
        response = connection.getresponse()
        expect(
            "S12",
            response.status != 307
            and response.getheader("Access-Control-Allow-Origin") == "*"
            and (response.status < 400 or "code" in json.loads(response.read())),
            (target, response.status),
        )
        connection.close()


def scrape(dice):
    time.sleep(1)
    status, text = cluster.once("monitor", "GET", "/metrics", timeout=5)
    if status == 200:
        lint = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
        series = [line.rpartition(" ")[0] for line in text.splitlines() if line and not line.startswith("#")]
        expect(
            "H17",
            lint.returncode == 0
            and len(series) == len(set(series))
            and not re.search(r"\b(ann|bob|racer|nowhere|outside)\b", " ".join(series)),
            lint.stdout + lint.stderr,
        )
        position = re.search(r'^cutwater_source_position\{source="s"\} (\d+)', text, re.M)
        expect("H17", not position or int(position[1]) < len(states), position)
    status, profile = cluster.once("operator", "GET", f"/v1/programs/{dice.choice(['one', 'two'])}/profile", timeout=5)
    expect("X5", status in (None, 200, 503), (status, profile))


def cut_off():
    """A gateway that reaches no other host says so, and closes its streams."""
    for host, url in enumerate(cluster.urls(), 1):
        cluster.settle(), time.sleep(3)
        stream = cluster.send("tenant:ann", "GET", "/v1/watch?queries=one", url=url, timeout=20)
        with paused(*(pid for other in {1, 2, 3} - {host} for pid in cluster.pids(host=other))):
            began = time.time()
            with suppress(OSError, http.client.HTTPException):
                wait_for(lambda: not stream.readline(), 20, 0)
            wait_for(lambda: cluster.once(None, "GET", "/readyz", url=url)[0] == 503, 20)
            expect("Q20", time.time() - began < 5, f"{url} took {time.time() - began:.1f} s")
    cluster.settle(), time.sleep(3)


def limits():
    url, refused = (
        cluster.urls()[0],
        lambda outcome, limit: expect("S14", outcome[0] == 429 and outcome[1].get("limit") == limit, (limit, outcome)),
    )
    for tenant in ("narrow", "few", "hasty"):
        for name in "abc":
            cluster.register(tenant, name, QUERIES["note"])

    def watch(tenant, queries):
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)
        connection.request(
            "GET",
            f"/v1/watch?queries={queries}",
            headers={"Origin": "https://example.com", "Authorization": f"Bearer {cluster.token('tenant:' + tenant)}"},
        )
        response = connection.getresponse()
        return response.status, (connection, response) if response.status == 200 else json.loads(response.read())

    for tenant, taken, one_more, limit in [
        ("narrow", ["a", "b", "c"], "a", "streams"),
        ("narrow", ["a,b,c"], "a,b", "watched_queries"),
        ("few", ["a"] * 4, "a", "connections"),
    ]:
        time.sleep(2)
        streams = [watch(tenant, queries) for queries in taken]
        expect("S14", all(status == 200 for status, _ in streams), streams)
        refused(watch(tenant, one_more), limit)
        for status, ends in streams:
            status == 200 and [end.close() for end in ends]
    outcomes = []
    threads = [
        threading.Thread(target=lambda: outcomes.append(cluster.once("tenant:hasty", "GET", "/v1/queries", url=url)))
        for _ in range(40)
    ]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    refused(max(outcomes, key=lambda outcome: outcome[0] or 0), "requests")
    for size, status in [(128, 201), (129, 400)]:
        expect(
            "S14",
            (outcome := cluster.call("tenant:ann", "PUT", "/v1/queries/" + "n" * size, QUERIES["note"]))[0] == status,
            outcome,
        )
    for body, status in [
        ({"producer": "n" * 257}, 400),
        ({"producer": "n", "checkpoint": "é" * 2048 + "x"}, 400),
        ({"producer": "n" * 256, "checkpoint": "é" * 2048}, 200),
    ]:
        expect(
            "S14",
            (outcome := cluster.call("source:s", "POST", "/v1/sources/s/transactions", body | {"seq": 1}))[0] == status,
            outcome,
        )
    states.append(states[-1])
    expect("S14", (outcome := cluster.once("tenant:ann", "GET", "/v1/queries?" + "x" * 66000))[0] == 414, outcome)
    idle, began = socket.create_connection(("127.0.0.1", PORT), 30), time.time()
    expect("S13", idle.recv(1) == b"" and 9 < time.time() - began < 12, time.time() - began)
    listed = cluster.cli("query", "list", "--all").stdout
    expect("Q23", all(tenant in listed for tenant in [*TENANTS, "narrow", "few", "hasty"]), listed)


def cases():
    """`cutwater test` begins each case from the same rows, and fails if one does or there is none."""
    good = (
        "+ s.edge(t, 1, 2)\ncase a\n+ s.edge(t, 2, 3)\n- s.edge(t, 1, 2)\nexpect reach\n    reach(t, 2, 3)\ncase b\n"
        "expect reach\n    reach(t, 1, 2)\n"
    )
    for files, status in [
        ({"a.test": good}, 0),
        ({"a.test": good + "case c\nexpect reach\n"}, 1),
        ({"a.test": "+ s.edge(t, 1, 2)\n"}, 1),
        ({}, 1),
    ]:
        expect(
            "L14",
            (done := cluster.cli("test", folder_of(network() | files) / "network.toml")).returncode == status,
            done,
        )


def restore():
    restored = Cluster(network(), port=PORT + 200)
    assert cluster.cli("restore", cluster.folder / "backup", "--data", restored.data()).returncode == 0
    (restored.folder / "secret").write_bytes(cluster.secret)
    restored.secret = cluster.secret
    with restored:
        for subscriber, tenant in zip(subscribers, TENANTS, strict=False):
            expect(
                "H11",
                (outcome := restored.call(subscriber.who, "GET", f"/v1/watch?queries=one&after={subscriber.cursor}"))[0]
                == 410,
                outcome,
            )
            for name in QUERIES:
                status, answer = restored.call(subscriber.who, "GET", f"/v1/queries/{name}/answer")
                expect(
                    "H9",
                    status == 200
                    and answer["positions"]["s"] >= back_up.floor
                    and set(map(tuple, answer["rows"])) == model(states[answer["positions"]["s"]], tenant)[name],
                    answer,
                )


with Hosts(network()) as cluster:
    threading.Thread(target=capture, daemon=True).start()
    for tenant in TENANTS:
        for name, text in QUERIES.items():
            cluster.register(tenant, name, text)
    subscribers = [Subscriber(cluster, f"tenant:{tenant}", *QUERIES) for tenant in TENANTS]
    with Loops(write):
        time.sleep(1)
        with (
            Loops(replay, revise, back_up, explain, race, race, race, browse, scrape),
            Loops(cluster.fault, alter_links),
        ):
            time.sleep(SECONDS)
    cut_off(), limits(), cases(), restore()
    for subscriber, tenant in zip(subscribers, TENANTS, strict=False):
        expect("B3", subscriber.reaches("s", len(states) - 1), "a subscriber has not caught up")
        for event, answers in subscriber.states():
            counts["events"] += 1
            for name, wanted in model(states[event["positions"]["s"] - bool(SABOTAGE)], tenant).items():
                expect(
                    {"note": "L4", "reach": "I2"}.get(name, "L6"),
                    answers[name] == wanted,
                    lambda: (name, event["positions"], answers[name] ^ wanted),
                )
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
    counts["writes"] = len(states) - 1
verdict()
