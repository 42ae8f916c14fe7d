#!/usr/bin/env python3
"""sinks.py BINARY PORT SEED SECONDS SCALE [healthy]: two sinks of each kind, under the reference load and its storm.

The audit plays the workload, breaks nodes, and holds one more query to its oracle: all tenants' exposed databases.
Meanwhile this kills, pauses and cuts off the sinks of that query, and Postgres. Each of their targets must take every
diff of a plain watch once, and the table must be that watch's answer at its cut whenever it is read.

With `healthy` nothing fails, the audit only records, and this prints what each sink adds to the watch's wait.
It needs root, nft and a network namespace of its own. With `SABOTAGE=1` it must fail.
"""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple

from harness import ROOT, Postgres, eventually, wait_for
from harness.faults import filter_packets, pass_packets
from script import BINARY, PORT, broken, holds

SEED, SECONDS, SCALE, IS_HEALTHY = sys.argv[3], float(sys.argv[4]), sys.argv[5], "healthy" in sys.argv[6:]
COLUMNS = "tenant", "entry", "db", "port"
LEASE = 2
FIRST_GROUP = 61000
"""Each sink runs in a group of its own, by which its packets are dropped."""
LARGE = 10_000
"""A diff of so many rows is a storm's."""
PROMPT = 0.05


class Diff(NamedTuple):
    """Sums of its rows' hashes, and their number."""

    inserts: int
    deletes: int
    rows: int

    @staticmethod
    def of(inserts: list[str], deletes: list[str]) -> "Diff":
        return Diff(sum(map(hash, inserts)), sum(map(hash, deletes)), len(inserts) + len(deletes))

    @staticmethod
    def parse(document: bytes) -> "Diff":
        lists = json.loads(document)["changes"].get("q", {})
        return Diff.of(*(["\t".join(map(str, row)) for row in lists.get(sign, [])] for sign in ("insert", "delete")))


class Arrival(NamedTuple):
    cut: int
    time: float
    document: bytes


def head(document: bytes) -> Any:
    """An event without its changes, which come last."""
    return json.loads(document[: document.index(b'"changes"')].rstrip(b", \n") + b"}")


def spawn(work: Callable[[], object]) -> threading.Thread:
    (thread := threading.Thread(target=work, daemon=True)).start()
    return thread


class Receiver(BaseHTTPRequestHandler):
    """Takes a POST only if it follows the last."""

    protocol_version = "HTTP/1.1"
    lock, cursor, taken = threading.Lock(), None, list[Arrival]()

    def handle(self) -> None:
        with suppress(OSError):
            super().handle()

    def do_POST(self) -> None:
        body = self.rfile.read(length := int(self.headers["content-length"]))
        if len(body) < length:
            raise ConnectionError
        event = head(body)
        with Receiver.lock:
            if follows := event["previous"] == Receiver.cursor:
                Receiver.cursor = event["cursor"]
                Receiver.taken.append(Arrival(event["cut"], time.time(), body))
            reply = json.dumps({"cursor": Receiver.cursor})
        self.wfile.write(
            f"HTTP/1.1 {200 if follows else 409} X\r\ncontent-length: {len(reply)}\r\n\r\n{reply}".encode()
        )


class Sink:
    def __init__(self, run: "Run", index: int, kind: str, *flags: str) -> None:
        self.run, self.kind, self.flags, self.group = run, kind, flags, FIRST_GROUP + index
        self.start()

    def start(self) -> None:
        words = BINARY, "sink", self.kind, self.kind, *self.flags, f"--lease={LEASE}s", "--log=info"
        with open(self.run.folder / f"sink-{self.group}.log", "a") as log:
            self.process = subprocess.Popen(words, env=self.run.environment, stderr=log, group=self.group)


class Run:
    def __init__(self, folder: Path, postgres: Postgres) -> None:
        self.folder, self.postgres, self.dice = folder, postgres, random.Random(SEED)
        self.watched: list[Arrival] = []
        self.tables: list[tuple[int, int]] = []
        self.faults: defaultdict[str, int] = defaultdict(int)
        self.problems: list[str] = []
        self.audit = self.start_audit()
        listing = eventually(lambda: next(folder.glob("record/data/*/nodes.json"), None), 600)
        urls = eventually(lambda: [node["url"] for node in json.loads(listing.read_text()) if "url" in node])
        secret = str(folder / "record/data/secret")
        self.environment = os.environ | {"CUTWATER_URL": ",".join(urls), "CUTWATER_SECRET_FILE": secret}
        eventually(lambda: all(self.succeeds("subscription", "set", it, "q") for it in ("postgres", "http")), 600, 0.3)
        self.watch = subprocess.Popen([BINARY, "watch", "q", "--json"], env=self.environment, stdout=subprocess.PIPE)
        spawn(
            lambda: [self.watched.append(Arrival(head(it)["cut"], time.time(), it)) for it in self.watch.stdout or []]
        )
        eventually(lambda: self.watched, 600)
        spawn((server := ThreadingHTTPServer(("127.0.0.1", 0), Receiver)).serve_forever)
        self.ports = {"postgres": postgres.port, "http": server.server_port}
        database = "postgres", f"--database={postgres.url}", *["--changes=changes"] * (not IS_HEALTHY)
        webhook = "http", f"--to=http://127.0.0.1:{server.server_port}"
        self.sinks = [Sink(self, index, *words) for index, words in enumerate([database, webhook] * 2)]
        eventually(lambda: self.cut_of_table(), 600)
        postgres.sql("""CREATE TABLE commits (cut bigint);
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.commits VALUES (NEW.cut); RETURN NEW; END';
            CREATE TRIGGER note AFTER UPDATE ON cutwater_sinks FOR EACH ROW EXECUTE FUNCTION note()""")

    def start_audit(self) -> subprocess.Popen[bytes]:
        workload, generator = self.folder / "workload", ROOT / "bench/workloads/tessellate.py"
        size = f"--seed={SEED}", f"--scale={SCALE}", f"--seconds={SECONDS}", "--storm"
        subprocess.run([sys.executable, generator, "--out", workload, *size], check=True)
        views = [it[7:-1] for it in (workload / "network.toml").read_text().split() if it.startswith("[views.exposed_")]
        text = ".decl a(tenant: symbol, entry: symbol, db: symbol, port: number)\n.output a\n"
        text += "".join(f"a(t, e, d, p) :- {view}(t, e, d, p).\n" for view in views)
        queries = workload / "queries.jsonl"
        queries.write_text(json.dumps({"tenant": None, "name": "q", "text": text}) + "\n" + queries.read_text())
        flags = [] if IS_HEALTHY else ["--faults=kill,pause,wipe,kill-gateway,pause-gateway,kill-all"]
        flags += [f"--seed={SEED}", f"--port={PORT}", "--batch=1000", "--latency-report-only", "--second-streams=0"]
        audit = [ROOT / "bench/record"] if IS_HEALTHY else [ROOT / "tests/audit/audit", "run"]
        command = [*audit, workload, "--bin", BINARY, "--out", self.folder / "record"]
        with open(self.folder / "audit.log", "w") as log:
            return subprocess.Popen([*map(str, command), *flags], stdout=log, stderr=log)

    def succeeds(self, *words: str) -> bool:
        return subprocess.run([BINARY, *words], env=self.environment, capture_output=True).returncode == 0

    def lines(self, select: str) -> list[str]:
        """Its rows, or none if Postgres fails."""
        command = [str(self.postgres.bin / "psql"), "-Xqc", f"COPY ({select}) TO STDOUT", self.postgres.url]
        done = subprocess.run(command, capture_output=True, text=True)
        return [] if done.returncode else done.stdout.splitlines()

    def cut_of_table(self) -> int:
        return sum(map(int, self.lines("SELECT cut FROM cutwater_sinks")))

    def read_table(self) -> None:
        cut = "SELECT NULL, NULL, NULL, cut FROM cutwater_sinks"
        if lines := self.lines(f"SELECT {', '.join(COLUMNS)} FROM q UNION ALL {cut}"):
            mark = next(line for line in reversed(lines) if line.startswith("\\N"))
            self.tables.append((int(mark.split()[-1]), sum(map(hash, lines)) - hash(mark)))

    def break_something(self) -> None:
        sink, seconds, server = self.dice.choice(self.sinks), self.dice.uniform(0.5, 2 * LEASE), self.postgres.process
        children = Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text().split()
        servers = [server.pid, *map(int, children)]
        dropped = {
            "cut a sink off": f"meta skgid {sink.group}",
            "cut a sink off from its target": f"meta skgid {sink.group} tcp dport {self.ports[sink.kind]}",
            "cut a sink off from the cluster": f"meta skgid {sink.group} tcp dport != {self.ports[sink.kind]}",
            "cut a target off": f"tcp sport {self.ports[sink.kind]}",
        }
        paused = {"pause a sink": [sink.process.pid], "pause Postgres": servers}
        kinds = [*dropped, *paused, "kill a sink", "kill Postgres"]
        fault = min(kinds, key=lambda kind: self.faults[kind] + self.dice.random())
        self.faults[fault] += 1
        if fault in dropped:
            filter_packets(f"{dropped[fault]} drop", hook="output")
            time.sleep(seconds)
            pass_packets()
        elif fault in paused:
            send(signal.SIGSTOP, paused[fault])
            time.sleep(seconds)
            send(signal.SIGCONT, paused[fault])
        elif fault == "kill Postgres":
            self.postgres.stop(signal.SIGQUIT)
            self.postgres.start()
        else:
            sink.process.kill()
            sink.start()

    def play(self) -> None:
        """The faults end after four fifths of the traffic, so that the sinks can catch up before the cluster stops."""
        eventually(lambda: len(self.watched) > 1, 600)
        end = self.watched[1].time + 0.8 * SECONDS
        if not IS_HEALTHY:
            spawn(lambda: wait_for(lambda: self.read_table() or self.audit.poll() is not None, SECONDS, 0.5))
        while time.time() < end:
            time.sleep(self.dice.uniform(0, 3))
            self.problems += [f"a sink into {it.kind} has exited" for it in self.sinks if it.process.poll() is not None]
            if not IS_HEALTHY:
                self.break_something()
        due = self.watched[-1].cut
        if self.audit.wait():
            self.problems.append("the audit failed: " + (self.folder / "audit.log").read_text()[-2000:])
        for process in self.watch, *(it.process for it in self.sinks):
            process.kill()
        if os.environ.get("SABOTAGE"):
            self.postgres.sql("DELETE FROM q WHERE ctid = (SELECT min(ctid) FROM q)")
            self.lines("DELETE FROM changes WHERE id = (SELECT max(id) FROM changes) RETURNING id")
            del Receiver.taken[5]
        self.read_table()
        for kind, cut in ("postgres", self.cut_of_table()), ("http", Receiver.taken[-1].cut):
            self.problems += [f"{kind} has come only to the cut {cut} of {due}"] * (cut < due)

    def changes(self) -> dict[int, Diff]:
        rows: defaultdict[int, dict[str, list[str]]] = defaultdict(lambda: {"insert": [], "delete": []})
        values = ", ".join(f"\"row\"->>'{it}'" for it in COLUMNS)
        for line in self.lines(f"SELECT cut, change, {values} FROM changes"):
            cut, change, row = line.split("\t", 2)
            rows[int(cut)][change].append(row)
        return {cut: Diff.of(*rows[cut].values()) for cut in sorted(rows)}

    def judge(self) -> None:
        diffs = {it.cut: diff for it in self.watched if (diff := Diff.parse(it.document)).rows}
        cuts = list(diffs)

        def answer(cut: int) -> int:
            return sum(diffs[it].inserts - diffs[it].deletes for it in cuts[: bisect_right(cuts, cut)])

        self.problems += [f"the table was wrong at the cut {cut}" for cut, rows in self.tables if rows != answer(cut)]
        taken = {"http": [(it.cut, Diff.parse(it.document)) for it in Receiver.taken]}
        taken |= {} if IS_HEALTHY else {"postgres": list(self.changes().items())}
        for kind, ((first, snapshot), *rest) in taken.items():
            last = self.cut_of_table() if kind == "postgres" else rest[-1][0]
            if snapshot.inserts != answer(first) or rest != [it for it in diffs.items() if first < it[0] <= last]:
                self.problems.append(f"{kind} has not taken each diff once")
        print(
            f"{len(diffs)} diffs of {sum(it.rows for it in diffs.values())} rows, {len(self.tables)} reads of the table"
        )
        if IS_HEALTHY:
            commits = self.lines("SELECT cut, extract(epoch FROM pg_xact_commit_timestamp(xmin)) FROM commits")
            self.report("postgres", diffs, {int(cut): float(at) for cut, at in map(str.split, commits)})
            self.report("http", diffs, {it.cut: it.time for it in Receiver.taken})
            self.report_copy()

    def report_copy(self) -> None:
        file = self.postgres.folder / "rows"
        self.postgres.sql(f"COPY q TO '{file}'; CREATE TABLE same (LIKE q INCLUDING INDEXES)")
        began = time.time()
        self.postgres.sql(f"COPY same FROM '{file}'")
        print(f"a plain COPY of the whole answer takes {time.time() - began:.1f} s")
        print("transactions broken off:", (self.postgres.folder / "log").read_text().count("during COPY from stdin"))

    def report(self, kind: str, diffs: dict[int, Diff], times: dict[int, float]) -> None:
        """A storm lasts until both the sink and the watch have a diff promptly again. The snapshot counts as one."""
        calm, storms, is_behind = list[float](), list[float](), True
        for cut, arrival, document in (it for it in self.watched if it.cut in times and it.cut in diffs):
            taken = datetime.fromisoformat(head(document)["time"]).timestamp()
            if diffs[cut].rows >= LARGE:
                print(f"{kind} has a diff of {diffs[cut].rows} rows {times[cut] - taken:.1f} s after its cut")
            is_behind = diffs[cut].rows >= LARGE or is_behind and max(arrival, times[cut]) > taken + PROMPT
            (storms if is_behind else calm).append(1000 * (times[cut] - arrival))
        for name, added in ("outside storms", calm), ("behind them", storms), ("in all", calm + storms):
            shown = [f"p{it} {sorted(added)[(len(added) - 1) * it // 100]:.1f}" for it in (50, 90, 99, 100) if added]
            print(f"{kind} adds to {len(added)} diffs {name}, in ms:", ", ".join(shown))


def send(number: int, processes: Iterable[int]) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process, number)


def main() -> None:
    settings = "fsync=on", "track_commit_timestamp=on", "wal_level=replica", "shared_buffers=1GB"
    with tempfile.TemporaryDirectory(prefix="sinks-") as folder, Postgres(*settings, port=PORT - 1) as postgres:
        run = Run(Path(folder), postgres)
        run.play()
        run.judge()
        for log in sorted(run.folder.glob("sink-*.log")) if run.problems else []:
            print(log.read_text()[-2000:])
    if run.problems:
        broken(run.problems[:10])
    holds(f"each diff took effect once, among the faults {dict(run.faults)}")


main()
