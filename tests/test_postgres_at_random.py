"""Every event of a Postgres feed is a state that the tables really had, whatever is done to the feed or to either end.

One thread does everything to Postgres, and notes the tables after each transaction. Another follows a watch.
The feed may stop with a reason, and is then started again as an operator would.

SEEDS, such as `1-50`, and STEPS in the environment make the test larger.
"""

import os
import random
import signal
import subprocess
import threading
from contextlib import suppress

import pytest
from cluster import Cluster, wait_for
from cutwater import Refused, Unavailable
from postgres import Feed

FIRST_SEED, _, LAST_SEED = os.environ.get("SEEDS", "1").partition("-")
SEEDS = range(int(FIRST_SEED), int(LAST_SEED or FIRST_SEED) + 1)
STEPS = int(os.environ.get("STEPS", 40))
TABLES = ["route", "firewall"]
FED = [flag for table in TABLES for flag in ("--table", table)]
COLUMNS = "(id: number, vm: symbol, zone: symbol)"
QUERY = """.decl state(name: symbol, id: number, vm: symbol, zone: symbol) .output state
           state("route", i, v, z) :- route(i, v, z). state("firewall", i, v, z) :- firewall(i, v, z)."""
SIGNIFICANT = 20
"""Values differ within so many characters. The rest only makes a transaction large."""
STATE = " UNION ALL ".join(f"SELECT '{table}', id, left(vm, {SIGNIFICANT}), zone FROM {table}" for table in TABLES)


def network(spare):
    """The relations that are not fed come first, so that a revision moves the others."""
    keys = "".join(f'keys.{name} = ["id"]\n' for name in TABLES)
    views = "".join(f'views.{name}.from = ["db.{name}"]\n' for name in TABLES)
    schema = "".join(f".decl {name}{COLUMNS}\n" for name in [*spare, *TABLES])
    return {"db.dl": schema, "network.toml": f'{views}[sources.db]\nschema = "db.dl"\n{keys}'}


class Subscriber:
    """Notes the answer after each event, and whether that was a snapshot."""

    def __init__(self, cluster):
        self.client, self.seen, self.is_over = cluster.client("operator"), [], False
        self.client.add_query("state", QUERY)
        self.thread = threading.Thread(target=self.follow, daemon=True)
        self.thread.start()

    def follow(self):
        while not self.is_over:
            # No cursor outlives a restore.
            with suppress(Refused, Unavailable):
                answer = frozenset()
                for event in self.client.watch("state", progress_ms=100):
                    change = event.changes["state"]
                    answer = answer - change.delete | change.insert
                    if event.kind != "progress":
                        state = frozenset((name, str(id), vm[:SIGNIFICANT], zone) for name, id, vm, zone in answer)
                        self.seen.append((event.kind == "snapshot", state))
                    if self.is_over:
                        break


class Run:
    def __init__(self, seed, cluster, postgres):
        self.chance, self.cluster, self.postgres = random.Random(seed), cluster, postgres
        self.states, self.stamp = [], 0
        self.commit("""CREATE TYPE zone AS ENUM ('dmz', 'core');
                       CREATE TABLE route (id int PRIMARY KEY, vm text, zone zone);
                       CREATE TABLE firewall (LIKE route INCLUDING ALL); CREATE TABLE other (n int)""")
        self.subscriber = Subscriber(cluster)
        self.feed = Feed(cluster, postgres, *FED)
        self.command, self.stops = self.feed.command, 0

    def commit(self, statements):
        self.states.append(frozenset(self.postgres.sql(f"{statements}; {STATE}")))

    def unique(self, prefix):
        self.stamp += 1
        return f"{prefix}{self.stamp}"

    def changes(self):
        """Statements that change both tables, so that half of them is no state."""
        statements = []
        for table in TABLES:
            a, b, c = (self.chance.randrange(12) for _ in range(3))
            zone = f"(enum_range(NULL::zone))[{self.chance.randint(1, 2)}]"
            statements += [
                f"DELETE FROM {table} WHERE id IN ({a}, {b}) OR id >= 100",
                f"UPDATE {table} SET id = {b} WHERE id = {c}",
                f"INSERT INTO {table} VALUES ({a}, '{self.unique('VM-')}', {zone}) ON CONFLICT DO NOTHING",
            ]
        return "; ".join(statements)

    def write(self):
        self.commit(self.changes())

    def write_in_parts(self):
        vm = f"rpad('{self.unique('VM-')}', 100000, '.')"
        rows = f"SELECT n, {vm}, enum_first(NULL::zone) FROM generate_series(100, 160) n"
        self.commit(f"{self.changes()}; INSERT INTO {self.chance.choice(TABLES)} {rows}")
        self.commit(self.changes())

    def alter(self, statements):
        """In one transaction with a write, or before one."""
        if self.chance.random() < 0.5:
            return self.commit(f"{statements}; {self.changes()}")
        self.commit(statements)
        return self.write()

    def maintain(self):
        table = self.chance.choice(TABLES)
        self.alter(f"TRUNCATE {table}")
        self.postgres.sql(f"VACUUM FULL {table}")

    def rewrite(self):
        self.alter(f"ALTER TABLE {self.chance.choice(TABLES)} ALTER vm TYPE text USING '{self.unique('R')}' || vm")

    def rename_a_label(self):
        [(label,)] = self.postgres.sql("SELECT enum_first(NULL::zone)")
        self.alter(f"ALTER TYPE zone RENAME VALUE '{label}' TO '{self.unique('zone')}'")

    def add_and_drop_a_column(self):
        table = self.chance.choice(TABLES)
        self.alter(f"ALTER TABLE {table} ADD note text")
        self.alter(f"ALTER TABLE {table} DROP note")

    def swap(self):
        table, copy = self.chance.choice(TABLES), self.unique("copy")
        self.commit(f"CREATE TABLE {copy} (LIKE {table} INCLUDING ALL); INSERT INTO {copy} TABLE {table}")
        exchange = "; ".join(f"ALTER TABLE {a} RENAME TO {b}" for a, b in [(table, "t"), (copy, table), ("t", copy)])
        self.alter(exchange)
        self.alter(self.chance.choice([exchange, f"DROP TABLE {copy}"]))

    def unpublish(self):
        table, alter = self.chance.choice(TABLES), "ALTER PUBLICATION cutwater_db"
        away, back = self.chance.choice(
            [
                (f"{alter} DROP TABLE {table}", f"{alter} ADD TABLE {table}"),
                (f"{alter} SET TABLE route WHERE (id < 5), firewall", f"{alter} SET TABLE route, firewall"),
                (f"{alter} SET (publish = 'insert')", f"{alter} SET (publish = 'insert, update, delete, truncate')"),
                ("DROP PUBLICATION cutwater_db", "CREATE PUBLICATION cutwater_db FOR TABLE route, firewall"),
            ]
        )
        self.catch_up()
        self.maybe_kill_the_feed()
        self.commit(away)
        self.write()
        # A feed that takes a snapshot publishes the tables itself.
        with suppress(subprocess.CalledProcessError):
            self.commit(back)

    def maybe_kill_the_feed(self):
        if self.chance.random() < 0.5:
            self.feed.process.kill()

    def kill_the_feed(self):
        self.feed.process.kill()

    def crash_postgres(self):
        self.postgres.crash()

    def copy_postgres_and_put_it_back(self):
        self.postgres.copy("data", "copy")
        self.write()
        self.catch_up()
        self.maybe_kill_the_feed()
        self.postgres.copy("copy", "data")
        self.commit("TRUNCATE other")
        self.write()
        self.commit("INSERT INTO other SELECT generate_series(1, 20000)")

    def revise(self):
        folder = self.cluster.folder / self.unique("revision")
        folder.mkdir()
        for name, text in network(self.chance.sample(["a", "b", "c"], self.chance.randrange(3))).items():
            (folder / name).write_text(text)
        self.cluster.run("apply", folder / "network.toml", check=True)

    def back_up_and_restore(self):
        backup = self.unique("backup")
        self.cluster.run("backup", backup, check=True)
        self.write()
        self.catch_up()
        self.cluster.restore(backup)

    def tend_the_feed(self):
        """Starts one that has ended. Only one that has stopped twice is told to take a snapshot."""
        if (status := self.feed.process.poll()) is None:
            return
        if status != -signal.SIGKILL:
            reason = self.feed.error()
            assert reason, "the feed has stopped without a reason"
            self.stops += "--resnapshot" in reason
        self.feed.kill()
        self.feed.command = self.command + ["--resnapshot"] * (self.stops >= 2)
        self.stops %= 2
        self.feed.start()

    def catch_up(self):
        """Waits until the subscriber has a state that is new."""
        self.commit(
            f"DELETE FROM route WHERE id < 0; INSERT INTO route VALUES (-1, '{self.unique('')}', enum_last(NULL::zone))"
        )

        def has_arrived():
            self.tend_the_feed()
            self.check()
            return self.subscriber.seen and self.subscriber.seen[-1][1] == self.states[-1]

        wait_for(has_arrived)

    def check(self):
        """Within a watch, the answers are states of the tables in their order."""
        index = 0
        for is_snapshot, answer in list(self.subscriber.seen):
            start = 0 if is_snapshot else index
            assert answer in self.states, f"the tables never were {sorted(answer)}"
            assert answer in self.states[start:], f"the answer went back to {sorted(answer)}"
            index = self.states.index(answer, start)


EVENTS = [
    Run.write_in_parts,
    Run.maintain,
    Run.rewrite,
    Run.rename_a_label,
    Run.add_and_drop_a_column,
    Run.swap,
    Run.unpublish,
    Run.kill_the_feed,
    Run.crash_postgres,
    Run.copy_postgres_and_put_it_back,
    Run.revise,
    Run.back_up_and_restore,
]


@pytest.mark.timeout(180 + 5 * STEPS)
@pytest.mark.parametrize("seed", SEEDS)
def test_every_event_is_a_state_that_the_tables_had(seed, postgres, tmp_path, port):
    with Cluster.of(network(["a", "b"]), tmp_path, port) as cluster:
        run = Run(seed, cluster, postgres)
        try:
            run.catch_up()
            rounds = (run.chance.sample(EVENTS, len(EVENTS)) for _ in range(STEPS))
            for event in [event for events in rounds for event in events][:STEPS]:
                print(event.__name__)
                event(run)
                run.write()
                run.tend_the_feed()
                if run.chance.random() < 0.6:
                    run.catch_up()
            run.catch_up()
            run.check()
        finally:
            run.subscriber.is_over = True
            run.feed.kill()
        run.subscriber.thread.join()
