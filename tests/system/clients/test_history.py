"""With its `history`, a position is refused exactly if a restore has undone it."""

import json
import pickle
import shutil
import subprocess

import pytest
from cutwater import Client, Refused
from harness import Cluster, events
from harness.typescript import CLIENT

FILES = {
    "s.dl": ".decl r(x: number)",
    "network.toml": 'sources.a.schema = "s.dl"\nsources.b.schema = "s.dl"\n'
    '[views.r]\nfrom = ["a.r", "b.r"]\npublic = true',
}
RULES = ".decl q(x: number) .output q q(x) :- r(x)."


class Backup:
    def __init__(self, cluster):
        self.cluster = cluster
        assert cluster.cli("backup", cluster.folder / "backup").returncode == 0

    def put_back(self):
        self.cluster.restore(self.cluster.folder / "backup")


class Snapshots:
    """Of all volumes. The files that are there keep their identity, so no server can tell this from a restart."""

    def __init__(self, cluster):
        self.cluster, self.copy = cluster, cluster.folder / "snapshot"
        cluster.stop()
        subprocess.run(["cp", "-a", cluster.data(), self.copy], check=True)
        # A seal is an empty file that is known by its birth.
        for seal in cluster.data().rglob("seal-*"):
            (kept := self.copy / seal.relative_to(cluster.data())).unlink()
            kept.hardlink_to(seal)
        cluster.start()

    def put_back(self):
        self.cluster.stop()
        shutil.rmtree(self.cluster.data())
        self.copy.rename(self.cluster.data())
        self.cluster.start()


def write(cluster, source, number, **more):
    body = {"insert": {"r": [[number]]}} | more
    return cluster.call(f"source:{source}", "POST", f"/v1/sources/{source}/transactions", body)


def verdicts(cluster, positions, history):
    """The statuses of an answer, a watch, a write and a batch that need these positions."""
    at_least = f"at_least={','.join(f'{source}:{n}' for source, n in positions.items())}&history={history}"
    follows = {"follows": positions, "history": history}
    outcomes = [
        cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?{at_least}"),
        cluster.call("source:b", "POST", "/v1/sources/b/transactions", follows),
        cluster.call("source:b", "POST", "/v1/sources/b/batches", follows | {"transactions": [{}]}),
    ]
    assert all(status == 200 or body["code"] == "position_gone" for status, body in outcomes), outcomes
    with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&{at_least}") as watch:
        return {watch.status, *(status for status, _ in outcomes)}


def everything_with_positions(cluster, seq):
    """The positions and the history of each kind of document, after a write to `a`."""
    written = write(cluster, "a", seq, producer="p", seq=seq)[1]
    batch = cluster.ok("source:a", "POST", "/v1/sources/a/batches", {"transactions": [{}, {}]})
    at_least = f"at_least=a:{batch['position']}"
    singles = [written, batch, cluster.ok("source:a", "GET", "/v1/sources/a/producers/p")]
    with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&{at_least}") as watch:
        stamped = [next(document for _, _, document in events(watch) if document)]
    stamped += [
        cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?{at_least}"),
        cluster.ok("tenant:t", "POST", "/v1/queries/q/why", {"row": [seq]}),
        cluster.ok("operator", "GET", "/v1/relations/a/r"),
    ]
    return [
        *(({"a": each["position"]}, each["history"]) for each in singles),
        ({"a": batch["first"]}, batch["history"]),
        *((each["positions"], each["history"]) for each in stamped),
    ]


@pytest.mark.parametrize("flags", [(), ("--log-servers", 6)], ids=["one set", "two sets"])
@pytest.mark.parametrize("copy", [Backup, Snapshots])
def test_a_position_is_refused_exactly_if_it_was_undone(copy, flags):
    def assert_all(status, documents):
        assert [verdicts(cluster, *each) for each in documents] == [{status}] * len(documents)

    with Cluster(FILES, *flags) as cluster:
        cluster.register("t", "q", RULES)
        kept = everything_with_positions(cluster, 1)
        saved = copy(cluster)
        # Of a cut that is undone, with positions that are not.
        late = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")
        kept.append((late["positions"], late["history"]))
        undone = everything_with_positions(cluster, 2)
        cluster.crash()
        cluster.start()
        undone += everything_with_positions(cluster, 3)
        assert_all(200, kept + undone)
        assert_all(200, [(undone[-1][0], kept[0][1])])

        saved.put_back()
        assert_all(410, undone)
        anew = everything_with_positions(cluster, 4) + everything_with_positions(cluster, 5)
        assert anew[0][0] == undone[0][0]
        assert_all(410, undone)
        assert_all(200, kept + anew)
        of_b = write(cluster, "b", 0)[1]
        both = {"b": of_b["position"]}
        assert_all(200, [(both | kept[0][0], f"{of_b['history']},{kept[0][1]}")])
        assert_all(410, [(both | undone[0][0], f"{of_b['history']},{undone[0][1]}"), (both, undone[0][1])])
        if copy is Backup:
            assert_all(410, [(undone[0][0], kept[0][1])])


def test_the_python_client_and_the_commands_send_the_history_of_each_position():
    def is_refused(call, *arguments, **options):
        try:
            call(*arguments, **options)
        except Refused as refusal:
            return refusal.code == "position_gone"
        return False

    def refusals(position, **history):
        at_least = {"a": position}
        return {
            is_refused(connect("tenant:t").answer, "q", at_least=at_least, **history),
            is_refused(next, connect("tenant:t").watch("q", at_least=at_least, **history)),
            is_refused(connect("source:b").producer("b").write, follows=at_least, **history),
        }

    def commands(printed):
        position, history = f"a:{printed['position']}", ["--history", printed["history"]]
        done = [
            cluster.cli("answer", "q", "--tenant", "t", "--at-least", position, *history),
            cluster.cli("watch", "q", "--tenant", "t", "--count", 1, "--at-least", position, *history),
            cluster.cli("write", "b", "-i", "r(0)", "--follows", position, *history),
            cluster.cli("write", "b", "--follows", position, *history, input="{}"),
        ]
        assert all(each.returncode == 0 or "a restore has undone" in each.stderr for each in done), done
        return {each.returncode for each in done}

    def connect(subject):
        return Client(cluster.urls(), cluster.token(subject))

    with Cluster(FILES) as cluster:
        cluster.register("t", "q", RULES)
        kept = connect("source:a").producer("a").write()
        printed_kept = json.loads(cluster.cli("write", "a", "-i", "r(1)", "--json").stdout)
        saved = Backup(cluster)
        undone = connect("source:a").producer("a", "job").write()
        latest = connect("source:a").latest_write("a", "job").position
        seen = (reader := connect("tenant:t")).answer("q", at_least={"a": undone}).positions["a"]
        printed = json.loads(cluster.cli("write", "a", "--json", input="{}").stdout)
        saved.put_back()
        anew = connect("source:a").producer("a").write()
        assert anew == undone == 3 and write(cluster, "a", 4)[1]["position"] == printed["position"]

        for position in (undone, latest, seen, pickle.loads(pickle.dumps(undone))):
            assert refusals(position) == {True}
        assert refusals(3, history=undone.history) == {True}
        assert refusals(kept) == refusals(anew) == refusals(3, history=anew.history) == {False}
        assert (commands(printed), commands(printed_kept)) == ({1}, {0})
        # Plain numbers: one that it has seen, and one that it has not. Then it sees the new history.
        assert [is_refused(reader.answer, "q", at_least={"a": n}) for n in (3, 3, 4)] == [True] * 3
        both = {"a": anew, "b": connect("source:b").producer("b").write()}
        assert reader.answer("q", at_least=both).rows == {(0,), (1,), (4,)}
        assert not is_refused(reader.answer, "q", at_least={"a": 4})


SCRIPT = """
import { once } from "node:events";
const [urls, ...tokens] = process.argv.slice(1), [a, b, tenant] = tokens.map((it) => new cutwater.Client(urls, it));
const pause = () => (console.log(), once(process.stdin, "data"));
const code = (call) => call.then(() => "ok", (error) => error.code);
const codes = (position, history) => Promise.all([
  code(tenant.answer("q", { atLeast: { a: position }, history })),
  code(tenant.watch("q", { atLeast: { a: position }, history }).next()),
  code(b.producer("b").write({ follows: { a: position }, history })),
]).then((all) => [...new Set(all)].join());
const kept = await a.producer("a").write({});
await pause();
const producer = a.producer("a"), [undone] = await Promise.all([producer.write({}), producer.write({})]);
const history = a.historyOf({ a: undone });
await pause();
const outcomes = [await codes(kept), await codes(undone)];
const anew = await a.producer("a").write({});
console.log(JSON.stringify([...outcomes, anew === undone, await codes(anew), await codes(undone, history)]));
process.exit();
"""


def test_the_typescript_clients_of_a_program_send_the_history_of_each_position():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", RULES)
        script = f"import * as cutwater from {json.dumps((CLIENT / 'dist/index.js').as_uri())};{SCRIPT}"
        tokens = map(cluster.token, ["source:a", "source:b", "tenant:t"])
        command = ["node", "--input-type=module", "--eval", script, ",".join(cluster.urls()), *tokens]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as program:
            program.stdout.readline()
            saved = Backup(cluster)
            program.stdin.write(b"\n")
            program.stdout.readline()
            saved.put_back()
            program.stdin.write(b"\n")
            assert json.loads(program.stdout.readline()) == ["ok", "position_gone", True, "ok", "position_gone"]
