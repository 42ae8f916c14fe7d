"""A source's rows can be deleted wherever they lie, and those that version 0.6.0 has left in disorder are repaired.

`make_fixtures.py` says what each fixture has been through.
"""

import json
import shutil
import signal
import time
from contextlib import closing
from pathlib import Path

import pytest
from harness import Cluster, events, eventually, wait_for
from harness.faults import library
from harness.recovery import findings, recover
from harness.steps import status
from harness.stored import Stored

pytestmark = pytest.mark.bug(292)

FIXTURES = Path(__file__).parent / "fixtures"
FILES = {
    "s.dl": ".decl item(n: number)\n.decl note(n: number, text: symbol)\n.decl rule(name: symbol, action: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\nkeys.rule = ["name"]\n'
    '[views.rule]\nfrom = "s.rule"\npublic = true\n',
}
QUERY = ".decl q(name: symbol, action: symbol)\n.output q\nq(n, a) :- rule(n, a)."
DNS, FTP, SSH, WEB = ([name, "allow"] for name in ("dns", "ftp", "ssh", "web"))
NO_WEB = ["web", "deny"]
# A start reads each file of rows twice: to check it, and to load it. The second waits for the file `GO_ON`.
HOLD_UP_LOADING = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    static char first[4096];
    static int reads;
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (at == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log-2/") && strstr(path, ".rows")) {
        if (!reads) strcpy(first, path);
        if (!strcmp(first, path) && ++reads == 2) while (access(getenv("GO_ON"), F_OK)) usleep(10000);
    }
    return syscall(SYS_pread64, fd, to, size, at);
}
"""


def answer(cluster):
    position = cluster.append("s", insert={"note": [[-100, ""]]})
    return cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")


def assert_has_and_deletes(cluster, rules):
    before = answer(cluster)
    assert sorted(before["rows"]) == rules
    cluster.write("s", delete={"rule": rules})
    with closing(cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={before['cursor']}")) as watch:
        changes = next(document for kind, _, document in events(watch) if kind == "diff")["changes"]["q"]
    assert (sorted(changes["delete"]), changes.get("insert", [])) == (rules, [])
    assert answer(cluster)["rows"] == []


def is_healthy(cluster):
    return all(node["health"] == "healthy" for node in status(cluster)["nodes"])


def files(cluster, pattern):
    return sorted(cluster.data().glob(f"nodes/log-*/{pattern}"))


def suspect_rules(cluster, *, dropped):
    """Those that each replica lists."""
    lists = [map(json.loads, file.read_text().splitlines()) for file in files(cluster, "suspect-rows.source-s.jsonl")]
    return [sorted(it["row"] for it in rows if (it["relation"], it["dropped"]) == ("rule", dropped)) for rows in lists]


def has_saved_its_rows(node):
    saved = [*Path(node["dir"]).glob("source-s.*.checkpoint"), *Path(node["dir"]).glob("source-s.*.state")]
    return any(int(file.name.split(".")[1]) > 10 for file in saved)


def test_a_delete_takes_effect_after_a_checkpoint_among_the_last_rows_of_a_file():
    with Cluster(FILES, "--retention", "10s") as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"item": [[n] for n in range(524_280)]})
        eventually(lambda: all(map(has_saved_its_rows, cluster.nodes("log"))))
        cluster.write("s", insert={"rule": [SSH, WEB]})
        for part in range(4):
            cluster.write("s", insert={"note": [[part * 10_000 + n, "x" * 900] for n in range(10_000)]})
        cluster.write("s", producer="p", seq=1, delete={"rule": [SSH]}, insert={"rule": [NO_WEB]})
        assert answer(cluster)["rows"] == [NO_WEB]


def test_servers_that_died_at_each_start_go_on_with_the_delete_that_ended_them():
    with Stored("dying", FIXTURES) as cluster:
        assert_has_and_deletes(cluster, [DNS, FTP, WEB])
        assert "panicked" not in cluster.log()


def test_a_replica_is_refilled_from_an_oversized_file():
    cluster = Stored("dying", FIXTURES)
    shutil.rmtree(cluster.data() / "nodes/log-0")
    with cluster:
        assert wait_for(lambda: is_healthy(cluster))
        assert_has_and_deletes(cluster, [DNS, FTP, WEB])
        assert "panicked" not in cluster.log()


def test_what_was_ignored_is_repaired_or_else_listed():
    with Stored("ignoring", FIXTURES) as cluster:
        # No file has any trace of the delete of `SSH`.
        assert sorted(answer(cluster)["rows"]) == [DNS, SSH, NO_WEB]
        eventually(lambda: is_healthy(cluster))
        assert suspect_rules(cluster, dropped=True) == [[DNS, WEB]] * 3
        assert suspect_rules(cluster, dropped=False) == [[FTP, SSH]] * 3
        assert "which suspect-rows.source-s.jsonl in this node's folder lists" in cluster.log()
        assert "recent deletes, which are applied again" in cluster.log()
        cluster.crash()
        cluster.start()
        assert_has_and_deletes(cluster, [DNS, SSH, NO_WEB])


@pytest.mark.known_issue(292, match="a row that was deleted stays")
def test_a_delete_that_all_replicas_ignored_takes_effect_though_its_entry_is_compacted():
    with Stored("ignoring", FIXTURES) as cluster:
        assert SSH not in answer(cluster)["rows"], "a row that was deleted stays"


def assert_has_what_was_struck(cluster):
    assert wait_for(lambda: is_healthy(cluster))
    # A replica that loads its snapshot again writes its list anew, and its last report may be from before that.
    wait_for(lambda: len(files(cluster, "suspect-rows.source-s.jsonl")) == 3)
    lists = files(cluster, "suspect-rows.source-s.jsonl")
    assert len(lists) == 3
    for file in lists:
        rows = list(map(json.loads, file.read_text().splitlines()))
        assert sorted(it["row"] for it in rows if it["dropped"]) == [[n, "old"] for n in range(8)]
        assert sorted(it["row"] for it in rows if it["missing"]) == [[-1, n] for n in range(4)]
    assert "may have removed rows that nobody deleted" in cluster.log()
    assert "at least 3 rows of item could not be put back" in cluster.log()
    assert "panicked" not in cluster.log()
    cluster.crash()
    cluster.start()
    assert_has_and_deletes(cluster, [DNS, FTP, SSH, WEB])


def test_rows_that_went_with_another_relation_are_put_back_or_else_listed():
    with Stored("striking", FIXTURES) as cluster:
        assert sorted(answer(cluster)["rows"]) == [DNS, FTP, SSH, WEB]
        assert_has_what_was_struck(cluster)


def test_a_replica_is_refilled_from_a_snapshot_in_which_rows_went_with_another_relation():
    cluster = Stored("striking", FIXTURES)
    shutil.rmtree(cluster.data() / "nodes/log-0")
    with cluster:
        assert_has_what_was_struck(cluster)


def test_recover_says_that_rows_are_missing():
    with Stored("striking", FIXTURES) as cluster:
        assert findings(recover(cluster), "rows_repaired") == [{"source": "s", "missing": 3}]


@pytest.mark.bug(459)
def test_recover_says_so_though_it_takes_a_replica_that_was_refilled_since():
    def is_compacted():
        for change in "insert", "delete":
            cluster.write("s", **{change: {"note": [[-1000 - n, "x" * 900] for n in range(3000)]}})
        return not any(file.exists() for file in old)

    cluster = Stored("striking", FIXTURES)
    cluster.flags[-1], old = "2s", files(cluster, "source-s.*.state")
    with cluster:
        eventually(lambda: is_healthy(cluster))
        eventually(is_compacted, pause=1)
        cluster.stop()
        shutil.rmtree(cluster.data() / "nodes/log-2")
        cluster.start()
        eventually(lambda: is_healthy(cluster))
        assert findings(recover(cluster), "rows_repaired") == [{"source": "s", "missing": 3}]


def test_a_backup_with_two_rows_of_a_key_is_restored_with_the_later():
    cluster = Stored("ignoring", FIXTURES)
    shutil.rmtree(cluster.data())
    restored = cluster.cli("restore", cluster.folder / "last.backup", "--data", cluster.data())
    assert restored.returncode == 0, restored.stderr
    with cluster:
        eventually(lambda: is_healthy(cluster))
        assert suspect_rules(cluster, dropped=True) == [[DNS, WEB]] * 3
        assert_has_and_deletes(cluster, [DNS, FTP, SSH, NO_WEB])


def test_two_replicas_that_ignored_a_delete_never_serve_and_are_refilled_from_the_third():
    with Stored("differing", FIXTURES) as cluster:
        assert sorted(answer(cluster)["rows"]) == [DNS, FTP, NO_WEB]
        assert wait_for(lambda: cluster.log().count("differ from the other replicas' have been set aside") >= 2, 120)
        assert wait_for(lambda: is_healthy(cluster) and not files(cluster, "refilling.*"))
        cluster.stop()
        # Now only those two have the rows.
        for folder in (cluster.data() / "nodes").iterdir():
            if folder.name not in ("log-0", "log-1"):
                shutil.rmtree(folder)
        cluster.start()
        assert_has_and_deletes(cluster, [DNS, FTP, NO_WEB])


def test_two_replicas_that_ignored_a_delete_wait_for_a_third_that_is_down(monkeypatch):
    cluster = Stored("differing", FIXTURES)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, HOLD_UP_LOADING))
    monkeypatch.setenv("GO_ON", str(cluster.folder / "go-on"))
    monkeypatch.setattr(cluster, "wait_until_ready", lambda: None)
    with cluster:
        eventually(lambda: len(files(cluster, "suspect-rows.source-s.jsonl")) == 2)
        eventually(lambda: cluster.log().count("is elected leader") >= 3)
        cluster.ups[1].send_signal(signal.SIGSTOP)  # So that it starts no node again.
        cluster.signal("log-2")
        (cluster.folder / "go-on").touch()
        time.sleep(12)  # For them to take the third for down, and compare their rows.
        unconfirmed = files(cluster, "suspect-rows.source-s.unconfirmed")
        cluster.ups[1].send_signal(signal.SIGCONT)
        assert len(unconfirmed) == 2
        assert wait_for(lambda: "not served until both other replicas have compared theirs" in cluster.log())
        assert sorted(answer(cluster)["rows"]) == [DNS, FTP, NO_WEB]
