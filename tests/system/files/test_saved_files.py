"""A file as people save it gives the same rows as a clean one, or a message that names the cause.

The forms of a table are tested one by one in crates/files. Here they go through each command that reads them.
"""

import subprocess

import pytest
from harness import BINARY, Cluster, network, settled

ROWS = [("db-1", "data"), ("wéb-1", "shop")]
OWNER = network("owner(name: symbol, team: symbol)")
RULES = "// Copies\n.decl e(vm: symbol, port: number)\n.input e\n.output e(IO=stdout)\n"


def load(cluster, name, content, *flags):
    (cluster.folder / name).write_bytes(content)
    return cluster.cli("write", "db", "--file", name, *flags, cwd=cluster.folder)


def test_every_saved_form_gives_the_same_rows():
    transaction = '{"insert": {"owner": [["db-1", "data"], ["wéb-1", "shop"]]}}\r\n'
    files = [
        ("owner.csv", "Team,Name\nshop,wéb-1\ndata,db-1\n".encode()),
        ("owner.CSV", "name;why;team\r\nwéb-1;a, b;shop\r\ndb-1;;data\r\n;;\r\n".encode("utf-8-sig")),
        ("owner.tsv", "name\tteam\r\nwéb-1\tshop\r\ndb-1\tdata".encode("utf-16")),
        ("owner.facts", "wéb-1\tshop\rdb-1\tdata\r".encode("utf-8-sig")),
        ("owner.json", transaction.encode("utf-8-sig")),
        ("owner.JSON", transaction.encode("utf-16")),
    ]
    with Cluster(OWNER) as cluster:
        for name, content in files:
            cluster.write("db", clear=["owner"])
            done = load(cluster, name, content)
            assert (done.returncode, done.stderr, settled(cluster, "owner")) == (0, "", ROWS), name


def test_a_file_that_could_be_misread_changes_nothing_and_names_the_cause():
    files = [
        ("owner.csv", b"Group,Name\nshop,web-2\n", "no column `team`"),
        ("owner.csv", b"Owners,\nname,team\nweb-2,shop\n", "line 2: this looks like a header"),
        ("owner.csv", b"name,team\r\nweb-2,shop\r\nweb-3\r\n", "line 3: expected 2 columns"),
        ("owner.csv", b"name,team\nw\xe9b-2,shop\n", "line 2: this is not UTF-8"),
        ("owner.csv", b'[["web-2","shop"]]\n', "looks like JSON"),
        ("owner.json", b'{"insert": {"owner": [["web-2", "shop"]]}}\n', "JSON holds transactions"),
        ("owner.xlsx", b"PK\3\4", "save its sheet as CSV"),
        ("owner.csv", b"group,host\nshop,web-2\n", "Give --header if it is a header"),
        ("owner.csv", b"", "--allow-empty"),
        ("owner.csv", b"name,team\n", "--allow-empty"),
    ]
    with Cluster(OWNER) as cluster:
        cluster.write("db", insert={"owner": ROWS})
        for name, content, cause in files:
            done = load(cluster, name, content, "--replace")
            assert done.returncode == 1 and cause in done.stderr
        assert "for CSV, give --relation" in load(cluster, "owner.txt", b"web-2,shop\n").stderr
        assert settled(cluster, "owner") == ROWS

        assert load(cluster, "owner.csv", b"host,group\nweb-2,shop\n", "--replace", "--header").returncode == 0
        assert settled(cluster, "owner") == [("web-2", "shop")]
        assert load(cluster, "owner.csv", b"", "--replace", "--allow-empty").returncode == 0
        assert settled(cluster, "owner") == []


@pytest.mark.bug(335)
def test_what_an_export_leaves_beside_its_values_gets_into_no_row():
    files = [
        ("zoned.csv", b"vm,zoen\ndb-1,eu\n", "no column `zone`"),
        ("blocked.csv", "vm\ndb-1\n".encode("utf-16-le"), "without a byte order mark"),
        ("blocked.csv", b"vm\ndb-1\n\0\0\0\0", "line 3: this has a NUL"),
        ("blocked.facts", b"db-1\r\n\x1a", "line 2: this has a Ctrl-Z"),
        ("blocked.csv", b"vm\ndb-1\n(1 row)\n", "line 3: this only counts the rows"),
        ("zoned.tsv", b"vm\tzone\ndb-1\t\\N\n", "stands for a null"),
    ]
    schema = ".decl blocked(vm: symbol) .decl zoned(vm: symbol, zone: symbol)"
    definition = "[sources.db]\nschema = 'db.dl'\ndefaults.zoned = { zone = 'none' }"
    with Cluster({"db.dl": schema, "network.toml": definition}) as cluster:
        for name, content, cause in files:
            done = load(cluster, name, content)
            assert done.returncode == 1 and cause in done.stderr, content
        assert cluster.write("db", insert={"blocked": [["first"]]}) == 1


def test_an_export_that_fails_changes_nothing():
    replace = ["write", "db", "--relation", "owner", "--replace"]
    with Cluster(OWNER) as cluster:
        cluster.write("db", insert={"owner": ROWS})
        for piped, cause in [("", "no rows"), ("name,team\n", "no rows"), ("db-1,data\nweb-1,sh", "line 2 has no end")]:
            done = cluster.cli(*replace, "--file", "-", input=piped)
            assert done.returncode == 1 and cause in done.stderr
        for export in ["echo db-1,data; exit 3", "(echo db-1,data; exit 3) | sort", "(exit 3); echo db-1,data"]:
            done = cluster.cli(*replace, "--from", export)
            assert done.returncode == 1 and "exit status: 3" in done.stderr
        assert settled(cluster, "owner") == ROWS

        assert cluster.cli(*replace, "--from", "printf 'name,team\\ndb-1,data'").returncode == 0
        assert settled(cluster, "owner") == ROWS[:1]
        assert cluster.cli(*replace, "--from", "true", "--allow-empty").returncode == 0
        assert settled(cluster, "owner") == []


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("end", ["\r\n", "\r"])
def test_eval_reads_facts_as_they_are_saved(tmp_path, encoding, end):
    (tmp_path / "copy.dl").write_bytes(RULES.replace("\n", "\r\n").encode(encoding))
    (tmp_path / "e.facts").write_bytes(f"a\t1{end}b\t2{end}{end}".encode(encoding))
    done = subprocess.run([BINARY, "eval", "copy.dl"], cwd=tmp_path, capture_output=True, text=True)
    assert (done.stdout, done.stderr) == ("a\t1\nb\t2\n", "")


def test_no_comment_swallows_the_rules_after_a_carriage_return():
    query = ".decl q(n: symbol)\r.output q\rq(n) :- owner(n, _).\r// Also\rq(t) :- owner(_, t).\r"
    with Cluster(OWNER) as cluster:
        status, problem = cluster.call("operator", "PUT", "/v1/queries/q", query)
        assert status == 400 and "carriage return" in problem["detail"]
        assert cluster.call("operator", "PUT", "/v1/queries/q", query.replace("\r", "\r\n"))[0] == 201

        (cluster.folder / "db.dl").write_bytes(
            b".decl owner(name: symbol, team: symbol)\r// More\r.decl tag(t: symbol)\r"
        )
        (cluster.folder / "copy.dl").write_bytes(RULES.replace("\n", "\r").encode())
        for command in ["check", "network.toml"], ["apply", "network.toml"], ["eval", "copy.dl"]:
            done = cluster.cli(*command, cwd=cluster.folder)
            assert done.returncode == 1 and "carriage return" in done.stderr
