"""Archivers cannot fork an archive, no write waits for one, and each is a witness of what the cluster has had."""

import json
import signal
import subprocess

import pytest
from harness import Cluster, eventually, processes, wait_for
from harness.archives import Archive, seconds
from harness.faults import mount_disk
from harness.folders import copy_aside, reseal, swap
from harness.s3 import KEY, SECRET
from harness.steps import await_floor, run, status

FILES = {"s.dl": ".decl item(n: number)", "network.toml": 'sources.s.schema = "s.dl"'}


def restored_items(archive, *flags):
    with archive.restore("--as-copy", *flags)[0] as restored:
        return sorted(n for [n] in restored.ok("operator", "GET", "/v1/relations/s/item")["rows"])


def metric(cluster, name):
    lines = cluster.ok("monitor", "GET", "/metrics").splitlines()
    return [float(line.split()[-1]) for line in lines if line.startswith(f"cutwater_archive_{name}{{")]


def test_a_standby_takes_over_and_an_archiver_that_wakes_after_pruning_adds_nothing():
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        first = archive.start("--keep", "4s")
        cluster.write("s", insert={"item": [[1]]})
        early = archive.catch_up()
        standby = archive.start("--keep", "4s")
        eventually(lambda: "standing by" in standby.said() or "is active" in standby.said())
        processes.send([first.process.pid], signal.SIGSTOP)
        paused_at = int(archive.records()[-1].name)
        cluster.write("s", insert={"item": [[2]]})
        assert wait_for(lambda: int(archive.records()[0].name) > paused_at + 2)
        assert "has nothing before" in archive.try_restore("--at", early).stderr

        standby.process.kill()
        standby.process.wait()
        kept = {record: record.read_bytes() for record in archive.records()}
        # Whatever is listed as a backup and is not yet marked as pruned can be replayed to the end.
        oldest = status(cluster)["archives"][0]["time"]
        assert archive.try_restore("--at", int(seconds(oldest)) - 2).returncode == 0
        first.signal(signal.SIGCONT)
        cluster.write("s", insert={"item": [[3]]})
        archive.catch_up()
        processes.send([first.process.pid], signal.SIGKILL)
        assert all(record.read_bytes() == kept[record] for record in archive.records() if record in kept)
        assert restored_items(archive) == [1, 2, 3] and archive.note()["gaps"] == 0


def test_history_is_held_for_an_archive_that_is_away_and_then_there_is_a_gap():
    with Cluster(FILES, "--retention", "1s") as cluster:
        archive = Archive(cluster)
        archiver = archive.start()
        archive.catch_up()
        # As a folder does that is unmounted.
        archive.folder.rename(away := cluster.folder / "away")
        cluster.write("s", insert={"item": [[1]]})
        during = status(cluster)["time"]
        assert wait_for(lambda: metric(cluster, "lag_seconds")[0] > 5)
        assert status(cluster)["floor"] <= archive.note()["cut"]
        away.rename(archive.folder)
        archive.catch_up()
        assert archive.note()["gaps"] == 0 and archive.try_restore("--at", during).returncode == 0

        archiver.process.kill()
        archiver = archive.start("--hold", "0s")
        archive.catch_up()
        archiver.process.kill()
        cluster.write("s", insert={"item": [[2]]})
        await_floor(cluster)
        lost = status(cluster)["time"]
        await_floor(cluster)
        archive.start()
        archive.catch_up()
        assert metric(cluster, "gaps_total")[0] >= 1
        failed = archive.try_restore("--at", lost)
        assert failed.returncode == 1 and "has a gap after" in failed.stderr
        assert restored_items(archive) == [1, 2]


def test_history_is_not_held_on_a_disk_that_lacks_room():
    cluster = Cluster(FILES, "--retention", "1s", "--shards", 1)
    mount_disk(cluster.data())
    with cluster:
        archive = Archive(cluster)
        archiver = archive.start()
        archive.catch_up()
        archiver.process.kill()
        eventually(lambda: archive.note()["lag_ms"] > 3000)
        assert status(cluster)["floor"] <= archive.note()["cut"]
        subprocess.run(["mount", "-o", "remount,size=1g", cluster.data()], check=True)
        assert wait_for(lambda: status(cluster)["floor"] > archive.note()["cut"])
        cluster.write("s", insert={"item": [[1]]})
        run(cluster, "archive", "--to", archive.url, "--forget")
        assert not archive.note() and not metric(cluster, "lag_seconds")


@pytest.mark.parametrize("how", ["disks", "backup"])
def test_a_cluster_that_has_gone_back_adds_nothing_and_says_that_writes_were_lost(how):
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        cluster.write("s", insert={"item": [[1]]})
        run(cluster, "backup", cluster.folder / "backup")
        cluster.stop()
        copies = copy_aside([cluster.data()], cluster.folder / "copies")
        cluster.start()
        archiver = archive.start()
        cluster.write("s", insert={"item": [[2]]})
        archive.catch_up()
        processes.send([archiver.process.pid], signal.SIGSTOP)
        if how == "disks":
            cluster.crash()
            swap(copies)
            reseal(cluster, 1)
            cluster.start()
        else:
            cluster.restore(cluster.folder / "backup")
        # It uses the lost positions and cuts again.
        for n in range(10, 60):
            cluster.write("s", insert={"item": [[n]]}, delete={"item": [[n - 1]]})
            if n > 12 and status(cluster)["cut"] > 40:
                break
        archiver.signal(signal.SIGCONT)
        assert wait_for(archiver.has_ended) and "writes were lost" in archiver.said()
        said = cluster.cli("status")
        assert said.returncode == 1 and f"cutwater restore --archive {archive.url}" in said.stderr
        assert metric(cluster, "writes_lost") == [1]
        assert restored_items(archive) == [1, 2]

        # Its operator may accept the loss.
        end = json.loads(archive.try_restore().stdout)
        archive.start("--continue-after", archiver.said().split("--continue-after ")[1].strip("`\n"))
        archive.catch_up()
        assert cluster.cli("status").returncode == 0 and metric(cluster, "writes_lost") == [0]
        assert json.loads(archive.try_restore("--at", end["time"]).stdout) == end


def test_a_store_that_is_unfit_or_refuses_is_an_error_without_credentials(s3):
    with Cluster(FILES) as cluster:
        for url, wrong, mode, expected in [
            (s3.url, {"AWS_SECRET_ACCESS_KEY": SECRET + "x"}, "pass", "403"),
            (s3.url, {}, "careless", "ignores the condition"),
            (f"s3://{KEY}:{SECRET}@bucket/a", {}, "pass", "only a bucket and a path"),
        ]:
            s3.mode = mode
            archiver = Archive(cluster, url, s3.environment | wrong).start("--log", "trace")
            assert wait_for(archiver.has_ended) and archiver.process.returncode == 1
            assert expected in archiver.said() and KEY not in archiver.said() and SECRET not in archiver.said()
