"""The operator, who uses the commands as a person would, and the clients that only a changing cluster needs."""

import contextlib
import json
import subprocess
import time
from collections import namedtuple
from types import SimpleNamespace

import designs
import model

from clients import BatchWriter, Client, Reader, Tailer, copied

Backup = namedtuple("Backup", "file cut revision acknowledged")
Why = namedtuple("Why", "is_operator tenant kind relation row cut reply")
FORCE = "--break-queries", "--drop-facts"


class Operator(Client):
    """Each command is run until its outcome is known. One that has none long after the faults have ended is a stall."""

    def __init__(self, run, cluster, known, rng):
        super().__init__(run, "operator", "operator", rng)
        self.cluster, self.designs, self.deadline = cluster, known, float("inf")
        self.applied, self.previews, self.backups, self.cursors = [], [], [], []
        self.journal = (cluster.folder / "commands.log").open("w", buffering=1)

    def ask(self, path):
        """On a connection of its own, as several threads share the operator."""
        client = Client(self.run, self.name, "operator", self.rng)
        client.problems = self.problems
        reply = json.loads(client.expect([200], "GET", path)[1])
        client.hang_up()
        return reply

    def attempt(self, *words):
        command = [
            self.cluster.binary,
            *map(str, words),
            "--url",
            str(self.run.urls),
            "--secret-file",
            self.cluster.folder / "secret",
        ]
        began, process = (
            time.time(),
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True),
        )
        while True:
            try:
                printed, said = process.communicate(timeout=1)
                break
            except subprocess.TimeoutExpired:
                if time.time() > self.deadline:
                    process.kill()
        print(
            (
                f"{began:.3f} {time.time():.3f} {' '.join(map(str, words))}: "
                f"{process.returncode} {printed[:200]!r} {said[-400:]!r}"
            ),
            file=self.journal,
        )
        self.counts[words[0] + " --preview" * ("--preview" in words) + " failed" * bool(process.returncode)] += 1
        return None if process.returncode else json.loads(printed or "{}"), said

    def insist(self, *words, refusal=None):
        while time.time() < self.deadline:
            printed, said = self.attempt(*words)
            if printed is not None or refusal and refusal in said:
                return printed
            time.sleep(0.3)
        return self.complain("stall", f"`{' '.join(map(str, words))}` does not end")

    def present(self):
        """Notes which design each revision is. A request that a paused gateway has kept can make one that no command
        prints.
        """
        networks = self.ask("/v1/network")
        for revision, text in [
            (networks["revision"], networks["present"]),
            (networks["revision"] - 1, networks["previous"]),
        ]:
            if text:
                self.note(revision, designs.design_of(text["network"]))
        return self.designs[networks["revision"]]

    def note(self, revision, design):
        if self.designs.setdefault(revision, design) != design:
            self.complain("revisions", f"revision {revision} is {design}, and also {self.designs[revision]}")

    def apply(self, design):
        network = designs.write_network(self.cluster.folder.parent, design)
        if printed := self.insist("apply", network, *FORCE, refusal=None if design.is_capped else "memory"):
            self.note(printed["revision"], design)
            self.applied.append(printed)
        return printed

    def revise(self, rng):
        design, dice = designs.vary(self.present(), rng), rng.random()
        if dice < 0.4 and (
            printed := self.attempt("apply", designs.write_network(self.cluster.folder.parent, design), "--preview")[0]
        ):
            self.previews.append((design, printed))
        if dice < 0.85:
            self.apply(design)
        elif printed := self.attempt("rollback", *FORCE)[0]:
            self.applied.append(printed)
        self.present()

    def back_up(self, latest):
        file, acknowledged = self.cluster.folder / f"backup-{len(self.backups)}", dict(latest)
        if printed := self.attempt("backup", file)[0]:
            self.backups.append(Backup(file, printed["cut"], printed["revision"], acknowledged))

    def replace_host(self, rng, is_dead):
        """One host joins, and another is drained and then switched off. One that was dead comes back for a while before
        that.
        """
        host = rng.choice(list(self.cluster.hosts))
        if len(self.cluster.hosts) < 4 or rng.random() < 0.5:
            self.cluster.join()
            while len([it for it in self.ask("/v1/status")["hosts"] if it["name"] in self.cluster.hosts]) < len(
                self.cluster.hosts
            ):
                if time.time() > self.deadline:
                    return self.complain("stall", "a host does not join")
                time.sleep(0.3)
        with self.cluster.absent(host, rng.random() < 0.5) if is_dead else contextlib.nullcontext():
            self.insist("drain", host)
        self.counts["dead hosts"] += is_dead
        time.sleep(rng.uniform(0, 8) * is_dead)
        self.cluster.remove(host)
        return None


class WaitsForWest:
    """A request that names the source `west` is refused while the network lacks that, and is then sent again."""

    def request(self, method, path, body=None, **options):
        while True:
            status, reply = super().request(method, path, body, **options)
            if status not in (400, 404) or b"west" not in reply or json.loads(reply)["code"] == "unknown_producer":
                return status, reply
            self.counts["refused for want of west"] += 1
            self.sleep(0.3)


class PatientWriter(WaitsForWest, BatchWriter):
    pass


class PatientTailer(WaitsForWest, Tailer):
    pass


class LadderWriter(PatientWriter):
    """Writes rungs that lead upward, and the one that closes a cycle while that is wanted. Some writes are
    `continued`.
    """

    wants_cycle = has_cycle = False

    def play(self, latest, before_each):
        seq, is_continued = self.first_seq, False
        while (goes_on := before_each(self)) or is_continued:
            is_continued = goes_on and self.rng.random() < 0.4

            def rung():
                return [self.rng.choice(model.TENANTS), *sorted(self.rng.sample(range(designs.RUNGS), 2))]

            has_cycle, deletes, inserts = self.wants_cycle, [rung(), rung()], [rung()]
            (inserts if has_cycle else deletes).append(designs.CYCLE)
            body = json.dumps(
                {
                    "producer": self.name,
                    "seq": seq,
                    "continued": is_continued,
                    "delete": {"rung": deletes},
                    "insert": {"rung": inserts},
                    "follows": {},
                }
            )
            position = json.loads(self.expect([200], "POST", "/v1/sources/ladder/transactions", body)[1])["position"]
            self.record.append(("ladder", position, body))
            seq += 1
            if not is_continued:
                self.counts["cycles written"] += has_cycle and not self.has_cycle
                latest["ladder"], self.has_cycle = position, has_cycle


class RevisedReader(Reader):
    """It has two more habits. One that reads `walks` may get a merged diff at any time, and any other after a cursor
    that is older than the retention. `inside.py` judges whether a failure accounts for those.
    """

    covers = ()

    def floor(self):
        return "at_least=" + ",".join(
            f"{source}:{position}" for source, position in self.at_least.items() if source != "west"
        )

    def may_merge(self, before):
        return "walks" in self.kinds or time.time() - before.time >= self.run.retention

    def complain(self, check, detail):
        if self.habit == "spy" and check == "error event":
            self.counts["queries broken"] += 1
        else:
            super().complain(check, detail)

    def judge(self, statuses, method, path, status, reply):
        super().judge([*statuses, *[400, 404, 409, 410] * (self.habit == "spy")], method, path, status, reply)
        self.is_refused = status >= 400

    def be_spy(self):
        """Reads the view whose audience changes, and clings to its query and its cursors for a while after they are
        refused. It also asks why others' rows are in that view, at cursors that it has from another query.
        """
        self.expect(
            [200, 201],
            "PUT",
            f"/v1/queries/cover-{self.number}",
            model.QUERIES["zones"].text,
            headers={"Content-Type": "text/plain"},
        )
        for _ in range(self.rng.choice([1, 3, 10])):
            self.place = self.rng.choice(
                [self.place, self.place, None, self.past and copied(self.rng.choice(self.past)) or None]
            )
            self.watch(self.rng.expovariate(1), keeps=True)
            cover = json.loads(self.request("GET", f"/v1/queries/cover-{self.number}/answer")[1])
            self.covers = [*self.covers[-10:], SimpleNamespace(cursor=cover["cursor"], cut=cover["cut"])]
            for _ in range(3):
                row = self.rng.choice(model.TENANTS), self.rng.randrange(model.NODES)
                self.ask_why(
                    self.rng.choice([None, self.place, *self.covers]), row, None, self.rng.choice(["answer", "board"])
                )
        if self.is_refused and self.request("GET", f"/v1/queries/{self.names[0]}/answer")[0] != 200:
            self.expect([204], "DELETE", f"/v1/queries/{self.names[0]}")
            self.names, self.place = [f"spy-{self.number}-{self.rng.getrandbits(40)}"], None
            self.past.clear()
            self.register()

    def note_gone(self, place, what):
        if self.habit != "spy":
            super().note_gone(place, what)

    def be_doubter(self):
        """Asks why a row is or was in its answer, as itself or as the operator, and asks about rows of other cuts
        too.
        """
        self.watch(self.rng.expovariate(1), keeps=True)
        if self.past:
            place, other = (
                self.rng.choice([*list(self.past)[-12:], self.place or self.past[-1]]),
                self.rng.choice(self.past),
            )
            if rows := sorted(self.rng.choice([place, place, other]).answers[0]):
                row = self.rng.choice(rows)
                self.ask_why(place, row, row in place.answers[0])

    def ask_why(self, place, row, is_there, relation="answer"):
        is_operator = self.habit != "spy" and self.rng.random() < 0.7
        asker = Client(self.run, self.name, "operator" if is_operator else f"tenant:{self.tenant}", self.rng)
        body = {"row": row, "cursor": place and place.cursor, "relation": relation} | (
            {"tenant": self.tenant} if is_operator else {}
        )
        status, reply = asker.request("POST", f"/v1/queries/{self.names[0]}/why", json.dumps(body), timeout=10)
        asker.hang_up()
        self.counts[f"why {status}"] += 1
        if status == 200:
            self.record.append(
                Why(is_operator, self.tenant, self.kinds[0], relation, row, place and place.cut, json.loads(reply))
            )
        elif self.habit == "spy":
            pass
        elif status == 410:
            self.note_gone(place, "why")
        elif status != 404 or is_there:
            self.complain(
                "wrong explanation", f"{status} {reply[:200]} for {row} at cut {place.cut}, which is there: {is_there}"
            )
