"""Keys, `clear` and `continued` over HTTP, and `cutwater write` with files of rows."""

import json
import os
import select
import subprocess
import threading
from unittest.mock import ANY

import httpx
import pytest
from cluster import BINARY, Cluster, wait_for
from test_doubt import serving

NETWORK = {
    "eu.dl": ".decl placed(vm: symbol, port: number) .decl tag(name: symbol)",
    "network.toml": """
        sources.eu = { schema = "eu.dl", keys.placed = ["vm"] }
        views.placed.from = ["eu.placed"]
        views.tag.from = ["eu.tag"]""",
}
LARGE = 400_000


@pytest.fixture
def cluster(tmp_path, port):
    with Cluster.of(NETWORK, tmp_path, port) as cluster, cluster.client("operator") as operator:
        operator.add_query("placed", ".decl a(v: symbol, p: number) .output a a(v, p) :- placed(v, p), p > 0.")
        operator.add_query("tag", ".decl a(t: symbol) .output a a(t) :- tag(t).")
        events = operator.watch("placed", "tag")
        next(events)
        cluster.diffs = (
            {("+", *row) for change in event.changes.values() for row in change.insert}
            | {("-", *row) for change in event.changes.values() for row in change.delete}
            for event in events
            if event.kind == "diff"
        )
        yield cluster


def test_keys_clear_and_continued(cluster):
    headers = {"Authorization": f"Bearer {cluster.token('source:eu')}"}
    http = httpx.Client(base_url=f"{cluster.gateways[0]}/v1/sources/eu", headers=headers, follow_redirects=True)

    def post(path="transactions", **body):
        return http.post(path, json=body).raise_for_status().json()

    assert http.get("relations").json()[0]["key"] == ["vm"]
    post(insert={"placed": [["a", 1], ["b", 1], ["c", 1]], "tag": [["x"], ["y"]]})
    next(cluster.diffs)
    post(insert={"placed": [["a", 2]]}, delete={"placed": [["b", None], ["c", 9]]})
    assert next(cluster.diffs) == {("-", "a", 1), ("+", "a", 2), ("-", "b", 1)}
    assert http.post("transactions", json={"insert": {"placed": [["a", 3], ["a", 4]]}}).status_code == 400

    part = {"producer": "p", "seq": 1, "checkpoint": "half", "continued": True, "clear": ["placed", "tag"]}
    assert post(**part) == post(**part) == {"position": 3, "history": ANY}
    assert http.post("transactions", json=part | {"continued": False}).status_code == 409
    assert http.post("transactions", json=part | {"clear": ["tag"]}).status_code == 409
    post(insert={"tag": [["z"]]})
    wait_for(lambda: cluster.holders() == ["p"])
    assert "the source eu is held by a continued write of p" in cluster.run("status").stdout
    assert http.get("producers/p").json() == {
        "seq": 1,
        "position": 3,
        "history": ANY,
        "checkpoint": "half",
        "continued": True,
    }
    assert http.get("transactions", params={"after": 2, "limit": 1}).json() == part | {"position": 3}

    rest = [{"insert": {"placed": [["d", 1]]}}, {"clear": ["placed"]}, {"insert": {"placed": [["a", 2]]}}]
    post("batches", producer="p", seq=2, transactions=rest)
    assert next(cluster.diffs) == {("-", "c", 1), ("-", "x"), ("-", "y"), ("+", "z")}


def test_files_are_loaded_or_replace_their_relations_as_one_change(cluster):
    def write(*arguments, **options):
        done = cluster.run("write", "eu", *arguments, **options)
        return done.stdout + done.stderr

    placed = cluster.folder / "placed.csv"
    placed.write_text('port,vm\n1,a\n2,"b,c"\n')
    (cluster.folder / "eu.tag.facts").write_text("7\n")
    assert write("-f", "placed.csv", "-f", "eu.tag.facts").startswith("eu:")
    assert next(cluster.diffs) == {("+", "a", 1), ("+", "b,c", 2), ("+", "7")}
    assert json.loads(write("--replace", "--relation", "tag", "--no-header", "-f", "-", "--json", input="8\n"))[
        "position"
    ]
    assert next(cluster.diffs) == {("-", "7"), ("+", "8")}

    ballast = "".join(f"vm-{number},0\n" for number in range(LARGE))
    placed.write_text(f"d,4\n{ballast}a,one\n")
    assert f"placed.csv: line {LARGE + 2}: column `port`" in write("--replace", "-f", "placed.csv")

    placed.write_text(f"d,4\n{ballast}a,1\n")
    command = [BINARY, "write", "eu", "--replace", "-f", placed, "--data", cluster.data]
    with cluster.client("source:eu") as source, subprocess.Popen(command) as interrupted:
        wait_for(lambda: getattr(source.latest_write("eu", "replace:placed"), "seq", 0) > 2)
        interrupted.kill()
    wait_for(lambda: cluster.holders() == ["replace:placed"])
    write("--replace", "-f", "placed.csv")
    assert next(cluster.diffs) == {("-", "b,c", 2), ("+", "d", 4)}


def rows(cluster, relation):
    """All that has been written to a relation so far."""
    with cluster.client("source:eu") as source, cluster.client("operator") as operator:
        return operator.answer(relation, at_least={"eu": source.producer("eu").write()}).rows


def test_all_of_the_input_is_written_though_nobody_reads_the_positions(cluster):
    command = [BINARY, "write", "eu", "--data", cluster.data]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as write:
        write.stdout.close()
        # Each follows the one before, so that no two share a batch.
        lines = (json.dumps({"insert": {"tag": [[str(n)]]}, "follows": {"eu": n}}) for n in range(20))
        write.stdin.write("".join(lines).encode())
    assert (write.returncode, len(rows(cluster, "tag"))) == (0, 20)


def test_a_file_is_written_as_it_was_checked(cluster):
    (cluster.folder / "tag.csv").write_text("checked\n")
    os.mkfifo(cluster.folder / "placed.csv")
    command = [BINARY, "write", "eu", "-f", "tag.csv", "-f", "placed.csv", "--data", cluster.data]
    # The pipe opens once the command has come to its second file.
    with subprocess.Popen(command, cwd=cluster.folder) as write, open(cluster.folder / "placed.csv", "w"):
        (cluster.folder / "tag.csv").write_text("cut o")
    assert (write.returncode, rows(cluster, "tag")) == (0, {("checked",)})


def test_standard_input_is_read_from_where_it_stands(cluster):
    (cluster.folder / "export").write_text("Heading\nrow\n")
    with open(cluster.folder / "export", "rb", buffering=0) as export:
        export.readline()
        cluster.run("write", "eu", "--relation", "tag", "-f", "-", stdin=export, check=True)
    assert rows(cluster, "tag") == {("row",)}

    (cluster.folder / "export").write_text('{"insert": {"tag": [["skipped"]]}}\n{"insert": {"tag": [["next"]]}}\n')
    with open(cluster.folder / "export", "rb", buffering=0) as export:
        export.readline()
        cluster.run("write", "eu", "-f", "/dev/stdin", stdin=export, check=True)
    assert rows(cluster, "tag") == {("row",), ("next",)}


def test_what_is_named_twice_is_not_dropped(cluster):
    for twice in ('{"insert": {"tag": [["a"]], "tag": [["b"]]}}', '{"follows": {"eu": 1, "eu": 0}}'):
        refused = cluster.run("write", "eu", input=twice)
        assert refused.returncode == 1 and "comes twice" in refused.stderr

    cluster.run("write", "eu", "-i", "tag(a)", check=True)
    cluster.run("write", "eu", "--follows", "eu:0", input='{"follows": {"eu": 1}}', check=True)
    cluster.run("write", "eu", "--follows", "eu:2,eu:1", "-i", "tag(b)", check=True)
    log = cluster.request("GET", "/v1/sources/eu/transactions?after=1", cluster.token("operator"))
    assert [json.loads(line)["follows"] for line in log.iter_lines()] == [{"eu": 1}, {"eu": 2}]


def test_of_two_replacements_that_share_a_relation_the_later_stands_back(cluster):
    def replace(*files):
        return ["write", "eu", "--replace", *(f"--file={file}" for file in files)]

    ballast = "".join(f"vm-{number},0\n" for number in range(LARGE))
    for name, text in {"placed.csv": f"a,1\n{ballast}", "tag.csv": "name\nx\n", "b.placed.csv": "b,2\n"}.items():
        (cluster.folder / name).write_text(text)
    source, is_among_parts = cluster.client("source:eu"), threading.Event()

    def respond(method, path, headers, body):
        """Passes on all up to the first part of the rows."""
        # Several parts are in flight at once, and the last would end the replacement.
        if f'"vm-{LARGE - 1}"'.encode() in body:
            is_among_parts.wait()
        if not is_among_parts.is_set():
            response = httpx.request(method, cluster.gateways[0] + path, headers=headers, content=body, timeout=None)
            if b'"clear"' in body and response.is_success:
                is_among_parts.set()
            return response

    with serving(respond) as url:
        command = [BINARY, *replace("placed.csv", "tag.csv"), "--url", url, "--token", cluster.token("source:eu")]
        with subprocess.Popen(command, cwd=cluster.folder) as first:
            is_among_parts.wait()
            second = cluster.run(*replace("b.placed.csv"))
            first.kill()
    assert second.returncode == 1 and "replace:placed,tag" in second.stderr
    assert not source.latest_write("eu", "replace:placed").continued

    cluster.run(*replace("placed.csv", "tag.csv"), check=True)
    assert next(cluster.diffs) == {("+", "a", 1), ("+", "x")}
    cluster.run(*replace("b.placed.csv"), check=True)
    assert next(cluster.diffs) == {("-", "a", 1), ("+", "b", 2)}


def test_a_small_replacement_holds_nothing_and_is_fenced_by_one_that_overtakes_it(cluster):
    for name, text in {"placed.csv": "a,1\n", "tag.csv": "name\nx\n", "b.placed.csv": "b,2\n"}.items():
        (cluster.folder / name).write_text(text)
    source, has_sent_rows, may_go_on = cluster.client("source:eu"), threading.Event(), threading.Event()

    def respond(method, path, headers, body):
        """Keeps the rows back."""
        if b'"clear"' in body:
            has_sent_rows.set()
            may_go_on.wait()
        return httpx.request(method, cluster.gateways[0] + path, headers=headers, content=body, timeout=None)

    with serving(respond) as url:
        command = [BINARY, "write", "eu", "--replace", "-f", "placed.csv", "-f", "tag.csv", "--url", url]
        with subprocess.Popen([*command, "--token", cluster.token("source:eu")], cwd=cluster.folder) as first:
            has_sent_rows.wait()
            is_held = source.latest_write("eu", "replace:placed,tag").continued
            second = cluster.run("write", "eu", "--replace", "-f", "b.placed.csv")
            may_go_on.set()
    assert (is_held, first.returncode, second.returncode) == (False, 1, 0)
    assert (rows(cluster, "placed"), rows(cluster, "tag")) == ({("b", 2)}, set())


def test_a_load_that_is_refused_says_what_it_waits_for(tmp_path):
    (tmp_path / "tag.csv").write_text("name\nx\n")
    problem = {"title": "Service Unavailable", "status": 503, "code": "unavailable", "detail": "no disk space"}
    with serving(lambda *_: httpx.Response(503, json=problem)) as url:
        command = [BINARY, "write", "eu", "--replace", "-f", "tag.csv", "--url", url, "--token", "any"]
        with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as load:
            has_spoken = select.select([load.stderr], [], [], 60)[0]
            load.kill()
            said = load.stderr.read()
    assert has_spoken and "waiting for the cluster" in said and "no disk space" in said
