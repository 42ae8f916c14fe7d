#!/usr/bin/env python3
"""strains.py BINARY PORT SEED SECONDS CASE: a cluster at one of its limits, under load and faults. It needs root and
nft.

CASE is `holds`, `overload`, `full_gateway`, `peak`, `absences`, `strangers` or `verify_full`. With `SABOTAGE=1` the
first three must fail.
"""

import http.client
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import ANY

from harness import Feed, Postgres, network, rows, wait_for
from rig import SABOTAGE, Hosts, Loops, Subscriber, counts, expect, paused, verdict
from script import BINARY, PORT, Cluster, unclear

SECONDS, ITEMS = float(sys.argv[4]), ".decl a(n: number) .output a a(n) :- item(n)."


def numbers(rules, keys=""):
    """A source of numbers, and a program that passes them on to the view `item`."""
    return {
        "s.dl": ".decl n(n: number)",
        "p.dl": f".decl n, item(n: number) .input n .output item {rules}",
        "network.toml": (
            f'[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.n = "s.n"\n{keys}\n[views.item]\n'
            'from = "p.item"\npublic = true\n'
        ),
    }


class Counting:
    """Position N has the ten numbers up to N."""

    def __init__(self, cluster, pause):
        self.cluster, self.pause, self.position = cluster, pause, 0

    def write(self, _):
        n = self.position + 1
        body = {"producer": "p", "seq": n, "insert": {"n": [[n]]}, "delete": {"n": [[n - 10]]}}
        while (outcome := self.cluster.once("source:s", "POST", "/v1/sources/s/transactions", body, timeout=3))[0] in (
            None,
            503,
        ):
            outcome[0] and counts.update([f"503 {outcome[1].get('limit')}"])
            time.sleep(0.1)
        expect("W1", outcome == (200, {"position": n, "history": ANY}), outcome) or os._exit(1)
        self.position = counts["writes"] = n
        time.sleep(self.pause)

    def judge(self, subscriber):
        expect("B3", subscriber.reaches("s", self.position), "a subscriber has not caught up")
        for event, answers in subscriber.states():
            end = event["positions"]["s"] + bool(SABOTAGE)
            counts["events"] += 1
            expect("I2", answers["q"] == {(n,) for n in range(max(1, end - 9), end + 1)}, (event, answers))


def holds():
    """Three producers of each of three sources write in parts, and follow each other's writes, held ones too. Backups
    are taken meanwhile.
    """
    sources, logs, cuts = ["a", "b", "c"], {name: {} for name in "abc"}, []
    files = {
        "s.dl": ".decl r(source: symbol, k: number, v: number)",
        "network.toml": "".join(f'[sources.{name}]\nschema = "s.dl"\nkeys.r = ["k"]\n' for name in sources)
        + '[views.r]\nfrom = "*.r"\n',
    }
    query = ".decl a(source: symbol, k: number, v: number) .output a a(s, k, v) :- r(s, k, v)."

    def producer(source, name):
        seq = 0

        def transact(dice):
            nonlocal seq
            for left in reversed(range(dice.choice([1, 1, 1, 2, 4]))):
                seq, other = seq + 1, dice.choice(sorted(set(sources) - {source}))
                body = {
                    "producer": name,
                    "seq": seq,
                    "continued": left > 0,
                    "insert": {"r": [[source, dice.randrange(20), seq]]},
                    "delete": {"r": [[None, dice.randrange(20), None]]},
                }
                body |= {"clear": ["r"]} if dice.random() < 0.03 else {}
                body |= {"follows": {other: max(list(logs[other]), default=0)}} if dice.random() < 0.08 else {}

                def send():
                    return cluster.call(
                        f"source:{source}", "POST", f"/v1/sources/{source}/transactions", body, patience=300, timeout=35
                    )

                if (outcome := send())[0] == 409 and outcome[1]["code"] == "deadlock":
                    counts["deadlocks"] += 1
                    del body["follows"]
                    outcome = send()
                expect(
                    "W10", outcome[0] == 200 and outcome[1]["position"] not in logs[source], (source, body, outcome)
                ) or os._exit(1)
                logs[source][outcome[1]["position"]] = body
                time.sleep(dice.uniform(0, 0.03))
            time.sleep(dice.uniform(0, 0.2))

        return transact

    def back_up(_):
        time.sleep(5)
        if cluster.cli("backup", file := cluster.folder / f"backup-{len(cuts)}", timeout=300).returncode == 0:
            cuts.append(file)

    def judge(promise, positions, rows):
        wanted = set()
        for source in sources:
            state, holders, needs = prefixes[source][max(0, positions[source] - bool(SABOTAGE))]
            expect("W10", not holders, f"{positions} ends within a transaction of {holders} in {source}")
            expect("W6", all(positions[other] >= end for other, end in needs.items()), (positions, source, needs))
            wanted |= set(state.values())
        expect(promise, rows == wanted, (positions, rows ^ wanted))

    with Hosts(files) as cluster:
        assert cluster.call("operator", "PUT", "/v1/queries/q", query)[0] == 201
        subscriber = Subscriber(cluster, "operator", "q")
        with Loops(back_up, *(producer(source, f"p{n}") for source in sources for n in range(3))), Loops(cluster.fault):
            time.sleep(SECONDS)
        expect(
            "B3",
            all(subscriber.reaches(source, len(logs[source])) for source in sources),
            "a subscriber has not caught up",
        )
        prefixes = {source: [({}, set(), {})] for source in sources}
        for source in sources:
            counts["writes"] += len(logs[source])
            expect("W1", sorted(logs[source]) == list(range(1, len(logs[source]) + 1)), source)
            for _, body in sorted(logs[source].items()):
                (state, holders, needs), [row], [(_, gone, _)] = (
                    prefixes[source][-1],
                    body["insert"]["r"],
                    body["delete"]["r"],
                )
                state = {key: old for key, old in state.items() if key != gone and "clear" not in body} | {
                    row[1]: tuple(row)
                }
                holders = holders | {body["producer"]} if body["continued"] else holders - {body["producer"]}
                prefixes[source].append(
                    (
                        state,
                        holders,
                        needs
                        | {other: max(end, needs.get(other, 0)) for other, end in body.get("follows", {}).items()},
                    )
                )
        for event, answers in subscriber.states():
            counts["events"] += 1
            judge("I2", event["positions"], answers["q"])
        for file in cuts[::3]:
            restored = Cluster(files, port=PORT + 200)
            assert cluster.cli("restore", file, "--data", restored.data()).returncode == 0
            with restored:
                answer = restored.call("operator", "GET", "/v1/queries/q/answer")[1]
                judge("H9", answer["positions"], set(map(tuple, answer["rows"])))
                for source, name in [(source, f"p{n}") for source in sources for n in range(3)]:
                    seq = max(
                        (
                            body["seq"]
                            for at, body in logs[source].items()
                            if at <= answer["positions"][source] and body["producer"] == name
                        ),
                        default=None,
                    )
                    expect(
                        "H9",
                        (latest := restored.call("operator", "GET", f"/v1/sources/{source}/producers/{name}"))[1].get(
                            "seq"
                        )
                        == seq,
                        (seq, latest),
                    )


def overload():
    """Each write costs the program more time than passes before the next."""
    with Hosts(numbers("item(x) :- n(x), i = range(0, 3000000), (i * x) % 3000001 = x % 3000001.")) as cluster:
        cluster.register("t", "q", ITEMS)
        subscriber, writer = Subscriber(cluster, "tenant:t", "q"), Counting(cluster, 0.03)

        def backlog():
            return writer.position - max([0] + [event["positions"]["s"] for event, _ in subscriber.states()])

        with Loops(writer.write):
            expect(
                "H16",
                wait_for(lambda: "\ncutwater_overloaded 1" in cluster.once("monitor", "GET", "/metrics")[1], 90),
                "no write is throttled",
            )
            # A position takes the program longer than the writer's pause, so without a throttle this only grows.
            peak = backlog()
            time.sleep(3)
            expect("H16", wait_for(lambda: backlog() < peak, 90), "the backlog does not shrink")
            with Loops(cluster.fault):
                time.sleep(SECONDS)
        writer.judge(subscriber)
        expect(
            "H16",
            wait_for(lambda: "\ncutwater_overloaded 0" in cluster.once("monitor", "GET", "/metrics")[1], 60),
            "it does not recover",
        )


def full_gateway():
    """While newcomers keep a gateway full, and all other nodes are killed in turn, it keeps its connections, and its
    streams stay right.
    """
    cluster = Hosts(numbers("item(x) :- n(x)."))
    (
        (limited := cluster.folder / "limited").write_text(f'#!/bin/sh\nulimit -n 700\nexec "{BINARY}" "$@"\n'),
        limited.chmod(0o755),
    )
    cluster.binary = str(limited)

    def ask(connection):
        with suppress(OSError, http.client.HTTPException):
            connection.request(
                "GET", "/v1/gateways", headers={"Authorization": "Bearer " + cluster.token("tenant:other")}
            )
            return connection.getresponse().read()

    def knock(_):
        counts["newcomers refused"] += not ask(connection := connect())
        connection.close(), time.sleep(0.01)

    def keep(_):
        expect("I6e", all(map(ask, kept)), "a connection is lost")
        time.sleep(5)

    def kill(dice):
        time.sleep(1)
        counts["faults"] += 1
        with suppress(ProcessLookupError):
            os.kill(dice.choice([pid for pid in cluster.pids() if pid != gateway]), signal.SIGKILL)

    with cluster:
        cluster.register("t", "q", ITEMS)
        subscriber, writer, [gateway] = (
            Subscriber(cluster, "tenant:t", "q"),
            Counting(cluster, 0.02),
            cluster.pids("gateway", 1),
        )
        connect, kept = lambda: http.client.HTTPConnection("127.0.0.1", PORT, timeout=10), []
        while ask(connection := connect()):
            kept.append(connection)
        with Loops(writer.write), Loops(knock, keep, kill):
            time.sleep(SECONDS)
        expect(
            "I6e",
            cluster.pids("gateway", 1) == [gateway] and counts["newcomers refused"],
            "the gateway has ended, or was never full",
        )
        counts["connections"] = len(kept)
        writer.judge(subscriber)


def peak():
    """A program that holds most of its `memory` runs away. It may count as much again within the step."""
    rules = (
        ".decl far(n: number, m: number) far(x, i) :- n(x), i = range(0, x). item(x) :- n(x), x = count : { far(x, m), "
        "far(x, m + 0) }."
    )
    with Cluster(numbers(rules, 'memory = "200MiB"')) as cluster:
        cluster.register("t", "q", ITEMS)
        subscriber, metrics = (
            Subscriber(cluster, "tenant:t", "q"),
            lambda: cluster.once("monitor", "GET", "/metrics")[1],
        )
        held, size = (
            lambda: (
                max(float(n) for n in re.findall(r"^cutwater_program_memory_bytes\S* (\S+)", metrics(), re.M)) / 2**20
            ),
            200000,
        )
        while held() < 130:
            subscriber.reaches("s", cluster.append("s", insert={"n": [[size := size + 1]]})), time.sleep(2)
        counts["MiB before"], pids = int(held()), [node["pid"] for node in cluster.nodes("program")]
        cluster.append("s", insert={"n": [[10**10]]})
        expect("I9a", wait_for(lambda: "\ncutwater_failed_programs 1" in metrics(), 120, 1), "the program is not named")
        time.sleep(SECONDS)
        expect(
            "I9c",
            subscriber.reaches("s", cluster.append("s", delete={"n": [[10**10]]})),
            "the subscriber does not go on",
        )
        counts["MiB at the peak"] = most = max(
            int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10 for pid in pids
        )
        expect("H22", most <= 2 * 200 + 50, most)


def absences():
    """Two of six hosts die, and nothing may move until one is back. A drained host gets no nodes until it joins with an
    empty folder.
    """

    def with_programs(count):
        files = numbers("item(x) :- n(x).")
        return files | {
            "network.toml": files["network.toml"]
            + "".join(f'[programs.p{n}]\nrules = "p.dl"\ninputs.n = "s.n"\n' for n in range(count))
        }

    def apply(count):
        cluster.define(with_programs(count))
        expect("R1", cluster.cli("apply", cluster.folder / "network.toml").returncode == 0)

    def on(*hosts):
        return {
            node["name"]
            for node in cluster.call("operator", "GET", "/v1/status")[1]["nodes"]
            if node["host"] in [f"127.0.0.{n}" for n in hosts]
        }

    with Hosts(with_programs(0), "--move-after", "3s") as cluster:
        cluster.register("t", "q", ITEMS)
        subscriber, writer = Subscriber(cluster, "tenant:t", "q"), Counting(cluster, 0.02)
        with Loops(writer.write):
            for host in 4, 5, 6:
                cluster.launch(host, join=True)
                wait_for((cluster.data(host) / "nodes.json").exists, 60) or unclear("a host has not joined")
            time.sleep(3), apply(6), time.sleep(3)
            on(5) and on(6) or unclear("a joined host has no nodes")
            cluster.crash(5, 6)
            before = on(5, 6)
            time.sleep(SECONDS)
            expect("H21", on(5, 6) == before, lambda: f"of {before}, {on(5, 6)} are left")
            with paused(*cluster.pids("gateway")):
                cluster.launch(5, join=True)

                def is_running(node):
                    return node.get("pid") and Path(f"/proc/{node['pid']}").exists()

                expect(
                    "H21",
                    wait_for(lambda: any(map(is_running, cluster.nodes(host=5))), 30),
                    "a joined host does not start without a gateway",
                )
            expect("H5", wait_for(lambda: not on(6), 90), "nodes stay on a single dead host")
            cluster.launch(6, join=True)
            expect("H4", cluster.cli("drain", "127.0.0.4").returncode == 0 and not on(4))
            cluster.crash(4), cluster.launch(4, join=True), time.sleep(3), apply(9), time.sleep(3)
            expect("H21", not on(4), lambda: f"a drained host has got {on(4)}")
            cluster.crash(4), shutil.rmtree(cluster.data(4)), cluster.launch(4, join=True), time.sleep(5), apply(12)
            expect("H21", wait_for(lambda: on(4), 60), "a host that has joined again gets no nodes")
        writer.judge(subscriber)


def strangers():
    """A host comes back with another secret, or empty with another placement. It serves nothing, and the others go on.
    Empty with another network, it serves the cluster's. Then the local links are looked at.
    """
    with Hosts(files := numbers("item(x) :- n(x).")) as cluster:
        cluster.register("t", "q", ITEMS)
        subscriber, writer, own = Subscriber(cluster, "tenant:t", "q"), Counting(cluster, 0.02), cluster.secret
        cluster.urls, stranger = lambda: Hosts.urls(cluster)[:2], Hosts.urls(cluster)[2]
        time.sleep(1)
        with Loops(writer.write):
            for kind in ("secret", "network", "placement"):
                time.sleep(5), cluster.crash(3)
                shutil.move(cluster.data(3), kept := cluster.folder / "kept")
                cluster.define(
                    {"secret": {"secret": "x" * 64}, "network": numbers("item(x + 1) :- n(x)."), "placement": {}}[kind]
                )
                cluster.launch(3, *["--replicas", 3] * (kind == "placement"))
                began, before = time.time(), writer.position
                while time.time() < began + SECONDS:
                    status, answer = cluster.once("tenant:t", "GET", "/v1/queries/q/answer", url=stranger, timeout=2)
                    if status == 200 and expect("H20", kind == "network", (kind, answer)):
                        end = answer["positions"]["s"]
                        expect("H20", sorted(answer["rows"]) == [[n] for n in range(end - 9, end + 1)], answer)
                    time.sleep(0.2)
                expect("H20", (status == 200) == (kind == "network"), (kind, status, answer))
                expect("H20", writer.position > before, f"writes have stopped beside another {kind}")
                cluster.crash(3), cluster.define(files | {"secret": own.decode()})
                shutil.rmtree(cluster.data(3)), shutil.move(kept, cluster.data(3)), cluster.launch(3)
        writer.judge(subscriber)
        cluster.folder.chmod(0o755)
        for path in {
            line.split()[7] for line in Path("/proc/net/unix").read_text().splitlines()[1:] if len(line.split()) > 7
        }:
            visit = subprocess.run(["test", "-w", path], user="nobody")
            expect("S8", not path.startswith("@") and visit.returncode, f"another user can reach {path}")


def verify_full():
    """A feed that is told to verify reads nothing from a server without TLS, of another authority or of another name.
    Nor does it when it connects again.
    """
    with Cluster(network("r(id: number, v: number)")) as cluster, Postgres(port=PORT + 90) as postgres:
        postgres.sql("CREATE TABLE r (id int PRIMARY KEY, v int)")

        def openssl(words):
            return postgres.as_owner("openssl", *f"req -x509 -nodes -newkey rsa:2048 {words}".split())

        for name in ("ours", "theirs"):
            openssl(f"-subj /CN={name} -keyout {name}.key -out {name}.crt")
        for name, authority, address in [
            ("good", "ours", "127.0.0.1"),
            ("foreign", "theirs", "127.0.0.1"),
            ("misnamed", "ours", "127.0.0.9"),
        ]:
            openssl(
                f"-subj /CN=db -CA {authority}.crt -CAkey {authority}.key -addext basicConstraints=CA:FALSE "
                f"-addext subjectAltName=IP:{address} -keyout {name}.key -out {name}.crt"
            )

        def serve(name):
            postgres.stop(signal.SIGQUIT)
            postgres.settings = (
                ["ssl=on", f"ssl_cert_file=../{name}.crt", f"ssl_key_file=../{name}.key"] if name else []
            )
            postgres.start()
            postgres.sql(f"INSERT INTO r VALUES ({len(postgres.sql('TABLE r'))}, 0)")

        class Verified:
            url = f"{postgres.url}?sslmode=verify-full&sslrootcert={postgres.folder}/ours.crt"

        for name in (None, "foreign", "misnamed"):
            serve("good")
            with Feed(cluster, Verified) as feed:
                expect("F7", wait_for(lambda: rows(cluster, "r") == postgres.sql("TABLE r"), 30), feed.log)
                before = rows(cluster, "r")
                serve(name), time.sleep(SECONDS)
            with Feed(cluster, Verified) as feed:
                expect("F7", wait_for(feed.has_stopped, 30) and rows(cluster, "r") == before, (name, feed.log()))


{case.__name__: case for case in (holds, overload, full_gateway, peak, absences, strangers, verify_full)}[sys.argv[5]]()
verdict()
