#!/usr/bin/env python3
"""feeds.py BINARY PORT SEED SECONDS: a Postgres feed and a Kafka feed under load, while they, their origins and the
cluster's nodes fail.

Each event must equal the origin at the checkpoint of its position. What the origin was there is read afterwards: from a
slot of `test_decoding`, and by a consumer. It needs `psycopg`, `confluent_kafka`, nft, and a broker in `TANSU`. With
`SABOTAGE=1` it must fail.
"""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress

import confluent_kafka
import psycopg
from harness import Postgres, wait_for
from rig import SABOTAGE, SEED, Hosts, Loops, Subscriber, counts, expect, filtered, paused, verdict
from script import BINARY, PORT, unclear

SECONDS, BROKER, TOPICS, PARTITIONS = float(sys.argv[4]), f"127.0.0.1:{PORT + 91}", ["vm", "port"], 3
FILES = {
    "db.dl": ".decl account, mirror(id: number, n: number, pad: symbol) .decl lsn(lsn: symbol)",
    "kf.dl": ".decl vm, port(id: number, n: number, pad: symbol)",
    "cut.dl": (
        ".decl r(id: number, n: number, pad: symbol) .input r .decl out(id: number, n: number, size: "
        "number) .output out out(i, n, strlen(p)) :- r(i, n, p)."
    ),
    "network.toml": (
        '[sources.db]\nschema = "db.dl"\nkeys.account = ["id"]\nkeys.mirror = ["id"]\n[sources.kf]\nschema = "kf.dl"\n'
        'keys.vm = ["id"]\nkeys.port = ["id"]\n'
    )
    + '[views.lsn]\nfrom = "db.lsn"\n'
    + "".join(
        f'[programs.{r}]\nrules = "cut.dl"\ninputs.r = "{s}.{r}"\n[views.{r}]\nfrom = "{r}.out"\n'
        for s, r in [("db", "account"), ("db", "mirror"), ("kf", "vm"), ("kf", "port")]
    ),
}
stamps = iter(range(1, 1 << 60))
# Until when each origin has last been away.
away_until = {"postgres": 0, "kafka": 0}
HAS_CONNECTED = "snapshot|following Postgres|standing by|connecting to Postgres again|waiting for Kafka|beginning again"


def lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


class Running:
    """A feed, which is started again whenever it has ended. It may end only for another feed's write, or if it starts
    while its origin is away.
    """

    def __init__(self, *command):
        self.command, self.process, self.lock = command, None, threading.Lock()
        self.errors = (cluster.folder / f"feed-{next(stamps)}.log").open("a+")
        self.tend()

    def tend(self, *flags):
        with self.lock:
            if self.process and self.process.poll() is None:
                return
            if self.process and self.process.returncode != -signal.SIGKILL:
                self.errors.seek(self.start)
                said, _, reason = ("\n" + self.errors.read()).rpartition("\nerror:")
                counts["stops of a feed"] += 1
                is_starting = time.time() - self.began < 30 and not re.search(HAS_CONNECTED, said)
                is_excused = (
                    is_starting
                    and self.began < away_until[self.command[0]]
                    and re.search("cannot (connect|reach|look up)", reason)
                )
                expect(
                    "F1",
                    "another process is writing" in reason or is_excused,
                    (self.command[0], self.process.returncode, reason[-600:]),
                )
            self.start, self.began = self.errors.seek(0, 2), time.time()
            self.process = subprocess.Popen(
                [BINARY, "feed", *self.command, *flags, "--log", "info"], env=cluster.access(), stderr=self.errors
            )

    def kill(self):
        self.process.kill(), self.process.wait()


def transact(dice):
    """Transactions that overlap, and commit in another order than they began in."""
    with (
        suppress(psycopg.OperationalError, psycopg.IntegrityError, psycopg.InternalError),
        psycopg.connect(postgres.url, autocommit=True) as db,
    ):
        for _ in range(20):
            db.execute("BEGIN")
            for table in ("account", "mirror"):
                for _ in range(dice.randint(1, 3)):
                    a, b, n, luck = dice.randrange(150), dice.randrange(150), next(stamps), dice.random()
                    put = (
                        f"INSERT INTO {table} VALUES ({a}, {n}, repeat('x', "
                        f"{dice.choice([0, 5, 5, 9000])})) ON CONFLICT (id) DO UPDATE SET n = {n}"
                    )
                    db.execute(
                        f"DELETE FROM {table} WHERE id IN ({a}, {b}); {put}"
                        if luck < 0.2
                        else f"DELETE FROM {table} WHERE id = {b}; UPDATE {table} SET id = {b} WHERE id = {a}"
                        if luck < 0.3
                        else f"SAVEPOINT s; {put}; ROLLBACK TO s"
                        if luck < 0.4
                        else f"TRUNCATE {table}"
                        if luck < 0.401
                        else f"DELETE FROM {table} WHERE id >= 1000"
                        if luck < 0.41
                        else (
                            f"INSERT INTO {table} SELECT 1000 + i, {n}, repeat('y', 60000) FROM generate_series(1, "
                            "120) i ON CONFLICT DO NOTHING"
                        )
                        if luck < 0.411
                        else put
                    )
                time.sleep(dice.uniform(0, 0.03))
            db.execute("ROLLBACK" if dice.random() < 0.1 else "COMMIT")
    time.sleep(0.05)


def produce(dice):
    producer = confluent_kafka.Producer({"bootstrap.servers": BROKER, "log_level": 0, "message.timeout.ms": 3000})
    for _ in range(100):
        key, value = dice.randrange(90), {"n": next(stamps), "pad": "z" * dice.choice([0, 3, 20000])}
        producer.produce(
            dice.choice(TOPICS),
            key=str(key),
            value=None if dice.random() < 0.25 else json.dumps(value),
            partition=key % PARTITIONS,
        )
        time.sleep(dice.uniform(0, 0.04))
    producer.flush(5)


def start_broker():
    global broker
    url = f"tcp://{BROKER}"
    broker = subprocess.Popen(
        [
            os.environ["TANSU"],
            "broker",
            "--listener-url",
            url,
            "--advertised-listener-url",
            url,
            "--storage-engine",
            "sqlite://tansu.db",
        ],
        cwd=cluster.folder,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_for(lambda: socket.socket().connect_ex(("127.0.0.1", PORT + 91)) == 0, 30) or unclear(
        "the broker did not start"
    )


@contextmanager
def away(origin):
    """One that has been started again may take a moment more to answer."""
    away_until[origin] = float("inf")
    yield
    away_until[origin] = time.time() + 2


def trouble(dice):
    time.sleep(dice.uniform(1, 5))
    feed, kind = (
        dice.choice(feeds),
        dice.choice(
            ["kill", "kill", "pause", "pause", "resnapshot", "sender", "slot", "postgres", "broker", "partition"]
        ),
    )
    counts["faults of feeds"] += 1
    if kind in ("kill", "resnapshot"):
        feed.kill(), feed.tend(*["--resnapshot"] * (kind == "resnapshot"))
    elif kind == "pause":
        with paused(feed.process.pid):
            time.sleep(dice.uniform(1, 8))
    elif kind in ("sender", "slot"):
        with suppress(psycopg.Error), psycopg.connect(postgres.url, autocommit=True) as db:
            db.execute("SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE active")
            kind == "slot" and db.execute("SELECT pg_drop_replication_slot('cutwater_db')")
    elif kind == "postgres":
        with away("postgres"):
            postgres.stop(signal.SIGQUIT), postgres.start()
    elif kind == "broker":
        with away("kafka"):
            broker.kill(), broker.wait(), start_broker()
    else:
        side, (origin, offset) = dice.choice(["sport", "dport"]), dice.choice([("postgres", 90), ("kafka", 91)])
        with away(origin), filtered(f"tcp {side} {PORT + offset} drop"):
            time.sleep(dice.uniform(1, 6))


def tend(_):
    for feed in feeds:
        feed.tend()
    time.sleep(1)


def commits():
    """Each transaction that Postgres has committed, as the end of its commit record and its changes."""
    changes = []
    with psycopg.connect(postgres.url, autocommit=True) as db:
        for at, line in db.cursor().stream(
            "SELECT lsn::text, data FROM pg_logical_slot_peek_changes('truth', NULL, NULL, 'skip-empty-xacts', '1')"
        ):
            if line.startswith("COMMIT"):
                yield lsn(at), changes
                changes = []
            elif line.startswith("table"):
                table, verb = re.match(r"table public\.(\w+): (\w+)", line).groups()
                rows = re.findall(
                    r"id\[integer\]:(\d+) n\[bigint\]:(\d+) pad\[text\]:('[xy]*'|unchanged-toast-datum)", line
                )
                changes.append(
                    (
                        table,
                        verb,
                        [
                            (int(key), int(n), len(pad) - 2 if pad[0] == "'" else len(rows[0][2]) - 2)
                            for key, n, pad in rows
                        ],
                    )
                )


def consumed():
    consumer = confluent_kafka.Consumer(
        {
            "bootstrap.servers": BROKER,
            "group.id": "truth",
            "enable.auto.commit": False,
            "enable.partition.eof": True,
            "log_level": 0,
        }
    )
    found = {(topic, n): [] for topic in TOPICS for n in range(PARTITIONS)}
    consumer.assign([confluent_kafka.TopicPartition(*each, 0) for each in found])
    unread = set(found)
    while unread:
        record = consumer.poll(30)
        record is None and unclear("the broker gave no records")
        if record.error():
            unread.discard((record.topic(), record.partition()))
        else:
            found[record.topic(), record.partition()].append(
                (record.offset(), int(record.key()), record.value() and json.loads(record.value()))
            )
    return found


def checkpoints(source):
    """Each position's checkpoint, or None for a part. It is empty before the first snapshot."""
    found = [""]
    while (
        page := cluster.send("operator", "GET", f"/v1/sources/{source}/transactions?after={len(found) - 1}&limit=200")
        .read()
        .splitlines()
    ):
        for entry in map(json.loads, page):
            expect("W1", entry["position"] == len(found), entry["position"])
            found.append(None if entry.get("continued") else entry.get("checkpoint", ""))
            counts["parts"] += bool(entry.get("continued"))
    return found


def judge(subscriber, history, records, marks):
    tables, done, read, last = {name: {} for name in ["account", "mirror", *TOPICS]}, 0, Counter(), {"db": 0, "kf": 0}
    for event, answers in subscriber.states():
        counts["events"] += 1
        for source, promise, names in [("db", "F5", ["account", "mirror"]), ("kf", "F8", TOPICS)]:
            position = event["positions"][source]
            mark = marks[source][position]
            if not expect(
                "F2" if source == "db" else "F8", mark is not None, f"a cut ends at the part {source}:{position}"
            ):
                continue
            if mark and source == "db":
                end = lsn(mark.split()[0])
                expect("F3", end >= last["db"], f"the LSN goes back at db:{position}")
                last["db"] = end
                while done < len(history) and history[done][0] <= end:
                    for table, verb, rows in history[done][1]:
                        verb == "TRUNCATE" and tables[table].clear()
                        verb in ("UPDATE", "DELETE") and tables[table].pop(rows[0][0])
                        verb in ("UPDATE", "INSERT") and tables[table].update({rows[-1][0]: rows[-1]})
                    done += 1
                expect(
                    "F5",
                    [lsn(text) for (text,) in answers["lsn"]] == [end],
                    f"at db:{position} the checkpoint is {mark}, and the relation {answers['lsn']}",
                )
            elif mark:
                for topic, place in json.JSONDecoder().raw_decode(mark)[0]["topics"].items():
                    for n, end in enumerate(place["offsets"]):
                        for _, key, value in [each for each in records[topic, n][read[topic, n] :] if each[0] < end]:
                            tables[topic].update({key: (key, value["n"], len(value["pad"]))}) if value else tables[
                                topic
                            ].pop(key, None)
                            read[topic, n] += 1
            for name in names:
                expect(
                    promise,
                    answers[name] == set(tables[name].values()),
                    lambda: (
                        f"{name} at {source}:{position}, {mark}: "
                        f"{sorted(answers[name] ^ set(tables[name].values()))[:6]}"
                    ),
                )
    expect(
        "F1",
        done == len(history) and sum(read.values()) == sum(map(len, records.values())),
        "the last event lacks something",
    )


with (
    Hosts(FILES) as cluster,
    Postgres("wal_sender_timeout=5s", "deadlock_timeout=50ms", "max_wal_senders=20", port=PORT + 90) as postgres,
):
    postgres.sql(
        "".join(
            (
                f"CREATE TABLE {table} (id int PRIMARY KEY, n bigint, pad text); "
                f"ALTER TABLE {table} REPLICA IDENTITY FULL, ALTER pad SET STORAGE EXTERNAL;"
            )
            for table in ("account", "mirror")
        )
    )
    postgres.sql("SELECT pg_create_logical_replication_slot('truth', 'test_decoding')")
    start_broker()
    for topic in TOPICS:
        subprocess.run(
            [
                os.environ["TANSU"],
                "topic",
                "create",
                topic,
                "--broker",
                f"tcp://{BROKER}",
                "--partitions",
                str(PARTITIONS),
            ],
            check=True,
            capture_output=True,
        )
    queries = {
        name: f".decl a(id: number, n: number, size: number) .output a a(i, n, s) :- {name}(i, n, s)."
        for name in ["account", "mirror", *TOPICS]
    }
    for name, text in (queries := queries | {"lsn": ".decl a(lsn: symbol) .output a a(l) :- lsn(l)."}).items():
        assert cluster.call("operator", "PUT", f"/v1/queries/{name}", text)[0] in (200, 201)
    subscribers = [Subscriber(cluster, "operator", *queries) for _ in range(2)]
    with Loops(*[transact] * 4, produce, produce):
        time.sleep(2)
        feeds = [
            Running(
                "postgres",
                "db",
                "--database",
                postgres.url,
                "--table",
                "account",
                "--table",
                "mirror",
                "--lsn-relation",
                "lsn",
            )
            for _ in range(2)
        ]
        feeds += [Running("kafka", "kf", "--brokers", BROKER) for _ in range(1 + SEED % 2)]
        with Loops(cluster.fault, trouble, tend):
            time.sleep(SECONDS)
    cluster.settle()
    history, records = list(commits()), consumed()
    counts["commits"], counts["records"] = len(history), sum(map(len, records.values()))

    def has_caught_up():
        tend(None)
        db, kf = (cluster.call("operator", "GET", f"/v1/sources/{source}/producers/feed")[1] for source in ("db", "kf"))
        if not all(each.get("checkpoint") and not each.get("continued") for each in (db, kf)):
            return None
        topics = json.JSONDecoder().raw_decode(kf["checkpoint"])[0]["topics"]
        is_whole = lsn(db["checkpoint"].split()[0]) >= history[-1][0] and all(
            topics[topic]["offsets"][n] > each[-1][0] for (topic, n), each in records.items()
        )
        return is_whole and {"db": db["position"], "kf": kf["position"]}

    ends = wait_for(has_caught_up, 120)
    for feed in feeds:
        feed.kill()
    broker.kill()
    if expect("F1", ends, "the feeds have not caught up 120 s after the last fault"):
        expect(
            "B3",
            all(subscriber.reaches(*end) for subscriber in subscribers for end in ends.items()),
            "a subscriber has not caught up",
        )
    if SABOTAGE:
        history = [(end + 1, changes) for end, changes in history]
        records = {key: [(offset + 1, *rest) for offset, *rest in each] for key, each in records.items()}
    time.sleep(3)
    marks = {source: checkpoints(source) for source in ("db", "kf")}
    for subscriber in subscribers:
        judge(subscriber, history, records, marks)
    expect("I6d", not any("panicked" in cluster.log(host) for host in (1, 2, 3)), "a node has panicked")
verdict()
