"""`cutwater recover` makes a backup of what is left, says what is lost, and changes nothing."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, Cluster, eventually
from harness.folders import copy_aside, swap, why_it_waits
from harness.recovery import Snapshot, await_more_cuts, findings, is_healthy, launch, log_folders, recover, restore
from harness.stored import Stored

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = "*.item"\npublic = true\n'
FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": NETWORK}
QUERY = ".decl answer(n: number)\n.output answer\nanswer(n) :- item(n).\n"


def items(*numbers):
    return {"item": [[number] for number in numbers]}


def answer(cluster, at_least="s:0"):
    return sorted(row[0] for row in cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least={at_least}")["rows"])


def positions(recovered):
    return {source["name"]: source["position"] for source in recovered["sources"]}


def lose_first_host(cluster):
    """Each write is then at both others."""
    eventually(lambda: is_healthy(cluster))
    cluster.crash(1)


def logs_in(folder):
    kinds = "*.ahead", "*.entries", "*.state"
    files = [file for kind in kinds for file in Path(folder).glob(kind)]
    return {file.name: hashlib.sha256(file.read_bytes()).digest() for file in files}


@pytest.mark.bug(178)
@pytest.mark.parametrize("replaced", [False, True])
def test_one_disk_of_three_gives_back_rows_producers_and_queries_and_no_cursor(replaced):
    with Cluster(FILES, hosts=3) as cluster:
        lose_first_host(cluster)
        cluster.register("t", "q", QUERY)
        cluster.write("s", producer="p", seq=7, checkpoint="lsn 9", insert=items(1, 2))
        cluster.write("s", delete=items(1), insert=items(3))
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:2")["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        cluster.stop()
        for host in 1, 2:
            shutil.rmtree(cluster.data(host))
        launch(cluster, 3)
        for host in (1, 2) if replaced else ():
            cluster.launch(host)
        for gateway in cluster.nodes("gateway", 3):
            os.kill(gateway["pid"], signal.SIGSTOP)
        folder, scratch = cluster.nodes("log", 3)[0]["dir"], cluster.folder / "out"
        scratch.mkdir()
        command = [BINARY, "recover", cluster.folder / "network.toml", scratch / "first", "--data", cluster.data(3)]
        subprocess.run(command, check=True)
        before = logs_in(folder)
        recovered = recover(cluster, "network.toml", "--data", cluster.data(3))
        assert before and logs_in(folder) == before
        assert [file.name for file in scratch.iterdir()] == ["first"]
        assert (positions(recovered), recovered["queries"]) == ({"s": 2}, 1)
        assert {finding["log"] for finding in findings(recovered, "few_replicas")} == {"registry", "source-s"}
        assert replaced or len(findings(recovered, "server_unheard")) == 2

        restore(cluster, "--retention", "2s", hosts=3)
        assert answer(cluster, "s:2") == [2, 3]
        producer = cluster.ok("source:s", "GET", "/v1/sources/s/producers/p")
        assert (producer["seq"], producer["checkpoint"]) == (7, "lsn 9")
        for start in cursor, "acked":
            assert cluster.call("tenant:t", "GET", f"/v1/watch?queries=q&after={start}", timeout=5)[0] == 410
        assert cluster.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})[0] == 410
        assert cluster.write("s", producer="p", seq=8, insert=items(4)) == 3
        assert answer(cluster, "s:3") == [2, 3, 4]
        cut = cluster.ok("operator", "GET", "/v1/status")["cut"]
        eventually(lambda: cluster.ok("operator", "GET", "/v1/status")["floor"] > cut)
        assert cluster.call("tenant:t", "GET", "/v1/watch?queries=q&after=acked", timeout=5)[0] == 410


def test_old_copies_and_a_file_that_cannot_be_read_are_told_though_no_log_shows_a_loss():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert=items(1))
        folders = [*map(Path, log_folders(cluster, "s"))]
        cluster.stop()
        swap(copy_aside(folders, cluster.folder / "copies"))
        launch(cluster)
        why_it_waits(cluster)
        (loop := folders[0] / "source-s.00000000000000000009.entries").symlink_to(loop)
        recovered = recover(cluster)
        assert any("is a copy" in finding["reason"] for finding in findings(recovered, "server_waits"))
        assert findings(recovered, "file_unreadable") == [{"folder": "log-0@127.0.0.1", "file": loop.name}]
        assert {"log": "source-s", "replicas": 0} in findings(recovered, "few_replicas")
        assert positions(recovered) == {"s": 1}


def test_a_sealed_folder_vouches_for_nothing_if_its_server_is_known_to_have_run_since():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert=items(1))
        folders = log_folders(cluster, "s")
        cluster.stop()
        older = Snapshot(cluster, folders[:2])
        cluster.start()
        eventually(lambda: is_healthy(cluster))
        cluster.stop()
        named = [f"--folder={folder}" for folder in folders]
        assert recover(cluster, "network.toml", *named)["findings"] == []
        older.put_back()
        assert {"log": "source-s", "replicas": 1} in findings(recover(cluster, "network.toml", *named), "few_replicas")


@pytest.mark.no_handicap("late-cuts", reason="it takes 400 cuts, one after another")
def test_a_query_that_grew_slowly_outlives_a_recovery():
    files = FILES | {"network.toml": NETWORK + "[quotas.default]\nwork = 100000\n"}
    with Cluster(files) as cluster:
        cluster.register("t", "q", QUERY.replace("item(n).", "item(n), x = range(0, 4000), x * (x + n) = 0."))
        for number in range(1, 401):
            answer(cluster, f"s:{cluster.write('s', insert=items(number))}")
        cut = cluster.ok("operator", "GET", "/v1/status")["cut"]
        eventually(lambda: cluster.ok("operator", "GET", "/v1/status")["cut"] > cut + 2)
        recover(cluster)
        restore(cluster)
        assert answer(cluster, "s:400") == [*range(1, 401)]


def test_the_furthest_replica_is_taken_whichever_server_has_it():
    with Cluster(FILES, "--move-after", "5m", hosts=3) as cluster:
        cluster.write("s", insert=items(1))
        lose_first_host(cluster)
        cluster.append("s", insert=items(*range(100_000)))
        cluster.crash()
        shutil.rmtree(cluster.data(3))
        folders = [next(cluster.data(host).glob("nodes/log-*")) for host in (1, 2)]
        for order in folders, folders[::-1]:
            recovered = recover(cluster, "network.toml", *(f"--folder={folder}" for folder in order))
            assert recovered["sources"] == [{"name": "s", "position": 2, "rows": 100_000, "from": str(folders[1])}]
            assert recovered["findings"] == []
        assert findings(recover(cluster, "network.toml", *[f"--folder={folders[0]}"] * 2), "few_replicas")


@pytest.mark.parametrize("before", [[], [1]])
def test_writes_behind_a_hold_are_kept_and_stay_out_of_the_answers_until_it_ends(before):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        for number in before:
            cluster.write("s", insert=items(number))
        cluster.write("s", producer="p", seq=1, continued=True, delete=items(1), insert=items(2))
        last = cluster.append("s", insert=items(3))
        recovered = recover(cluster)
        assert findings(recovered, "held") == [{"source": "s", "after": len(before), "producers": ["p"]}]
        restore(cluster)
        assert cluster.ok("source:s", "GET", "/v1/sources/s/producers/p")["continued"]
        assert answer(cluster) == before
        assert cluster.write("s", producer="p", seq=2, insert=items(4)) == last + 1
        assert answer(cluster, f"s:{last + 1}") == [2, 3, 4]


def test_lost_positions_are_told_with_each_write_that_follows_one():
    files = FILES | {"network.toml": NETWORK + '[sources.t]\nschema = "s.dl"\n'}
    with Cluster(files, "--log-servers", 9, "--shards", 1) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert=items(1))
        folders = log_folders(cluster, "s")
        cluster.stop()
        older = Snapshot(cluster, folders)
        cluster.start()
        cluster.write("s", insert=items(2))
        cluster.write("s", insert=items(3))
        for followed in 1, 2, 3:
            cluster.write("t", follows={"s": followed}, insert=items(*range(100, 100 + 30_000 * (followed - 1))))
        cluster.stop()
        older.put_back()
        launch(cluster)
        recovered = recover(cluster)
        assert findings(recovered, "writes_lost") == [{"source": "s", "first": 2, "last": 3}]
        lost = [{"source": "t", "position": at, "follows": "s", "follows_position": at} for at in (2, 3)]
        assert findings(recovered, "follows_lost") == lost
        restore(cluster)
        assert answer(cluster, "s:1,t:3") == [1, *range(100, 60_100)]


@pytest.mark.bug(52)
@pytest.mark.bug(198)
def test_log_servers_that_have_moved_are_found_from_a_host_that_has_not_heard_of_that():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert=items(1))
        cluster.stop(2)
        stale = Snapshot(cluster, [cluster.data(2)])
        launch(cluster, 2)
        cluster.launch(4, join=True)
        eventually(lambda: len(cluster.ok("operator", "GET", "/v1/status")["hosts"]) == 4)
        assert cluster.cli("drain", "127.0.0.2").returncode == 0
        cluster.stop(2)
        eventually(lambda: is_healthy(cluster))
        cluster.crash(3)
        cluster.write("s", insert=items(2))
        stale.put_back()
        recovered = recover(cluster, "network.toml", "--data", cluster.data(2))
        assert findings(recovered, "server_unheard") == [{"server": "log-2@127.0.0.3"}]
        assert findings(recovered, "few_replicas") == []
        restore(cluster)
        assert answer(cluster, "s:2") == [1, 2]


def test_a_gateway_says_where_the_servers_are_and_they_answer_only_to_the_secret():
    with Cluster(FILES, hosts=3) as cluster:
        eventually(lambda: is_healthy(cluster))
        cluster.crash(3)  # So the write is at the first host.
        cluster.append("s", insert=items(1))
        cluster.crash(2)
        command = [BINARY, "recover", cluster.folder / "network.toml", cluster.folder / "recovered"]
        elsewhere = ["unshare", "--pid", "--fork", "--mount-proc", *command]
        ran = subprocess.run(elsewhere, env=cluster.access(), capture_output=True, check=True)
        assert positions(json.loads(ran.stdout)) == {"s": 1}
        saved = (cluster.folder / "recovered").read_bytes()
        (other := cluster.folder / "other").write_text("0" * 64)
        refused = cluster.cli(*command[1:], "--secret-file", other)
        assert refused.returncode == 1 and "no log server answers to this secret" in refused.stderr
        assert (cluster.folder / "recovered").read_bytes() == saved


@pytest.mark.bug(215)
@pytest.mark.parametrize("undone_is_longer", [False, True])
def test_the_operator_chooses_between_forked_replicas(undone_is_longer):
    def write_at_first_and_last(*numbers):
        """While the second server is paused, a write needs both others."""
        cluster.start()
        eventually(lambda: is_healthy(cluster))
        cluster.signal("log-1", signal.SIGSTOP)
        for number in numbers:
            answer(cluster, f"s:{cluster.write('s', insert=items(number))}")
        cluster.signal("log-1", signal.SIGCONT)
        await_more_cuts(cluster)
        cluster.stop()

    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert=items(1))
        folders = log_folders(cluster, "s")
        cluster.stop()
        older = Snapshot(cluster, [cluster.data()])
        write_at_first_and_last(*[2] * (3 if undone_is_longer else 1))
        undone = Snapshot(cluster, folders[2:])
        older.put_back()
        write_at_first_and_last(3)
        undone.put_back()
        fork = Snapshot(cluster, [cluster.data()])
        for choice, expected in ("log-2", [1, 2]), ("log-0", [1, 3]):
            cluster.crash()
            fork.put_back()
            named = [f"--folder={folder}" for folder in folders]
            refused = cluster.cli("recover", cluster.folder / "network.toml", cluster.folder / "never", *named)
            assert refused.returncode == 1 and "have forked" in refused.stderr and "--choose" in refused.stderr
            assert not (cluster.folder / "never").exists()
            recovered = recover(cluster, "network.toml", *named, "--choose", choice)
            assert findings(recovered, "history_left_out")
            restore(cluster)
            assert answer(cluster, "s:2") == expected


def test_the_folders_of_two_clusters_are_not_mixed():
    with Cluster(FILES) as one, Cluster(FILES, port=22000) as other:
        for cluster in one, other:
            cluster.write("s", insert=items(1))
        named = [f"--folder={cluster.nodes('log')[0]['dir']}" for cluster in (one, other)]
        refused = one.cli("recover", one.folder / "network.toml", one.folder / "never", *named)
        assert refused.returncode == 1 and "of cluster" in refused.stderr


@pytest.mark.parametrize("name", ["format7-moved", "format8-local", "format9-two-sets", "format9-unchanged"])
def test_the_folders_of_an_earlier_release_are_recovered_whole(name):
    cluster = Stored(name)
    recovered = recover(
        cluster, "network.toml", *(f"--folder={it}" for it in cluster.folder.glob("data-*/nodes/log-*"))
    )
    assert recovered["findings"] == []
    cluster.present = [1]
    try:
        restore(cluster)
        cluster.assert_serves_the_same(has_history=False)
    finally:
        cluster.__exit__()
