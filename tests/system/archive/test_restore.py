"""A restore gives exactly one archived cut, and only the restored cluster can then add to the archive."""

import json
import os
import threading

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import Archive
from harness.steps import apply, numbers, run, status


def network(*sources):
    return "".join(f'sources.{name}.schema = "s.dl"\nviews.{name}.from = "{name}.item"\n' for name in sources)


FILES = {"s.dl": ".decl item(n: number) .decl blob(text: symbol)", "network.toml": network("s", "t")}


def items(cluster, source):
    text = f".decl q(n: number) .output q q(n) :- {source}(n)."
    answer = cluster.ok("operator", "POST", "/v1/ask", {"rules": text})
    return sorted(n for [n] in answer["rows"])


def positions_at(cluster, cut):
    [found, *_] = cluster.ok("operator", "GET", f"/v1/cuts?after={cut - 1}")
    assert found["cut"] == cut
    return found["positions"]


def slide(cluster, source, stop):
    """The transaction at a position inserts that number, and deletes the one five before it."""
    position = 0
    while not stop.is_set():
        position += 1
        changes = {"insert": {"item": [[position]]}, "delete": {"item": [[position - 5]]}}
        cluster.append(source, producer="slider", seq=position, checkpoint=str(position), **changes)


@pytest.mark.parametrize("store", ["folder", "s3"])
def test_a_restore_under_load_has_exactly_the_last_archived_cut(store, request):
    s3 = request.getfixturevalue("s3") if store == "s3" else None
    with Cluster(FILES | {"network.toml": network("s", "t", "wide")}) as cluster:
        archive = Archive(cluster, s3.url, s3.environment) if s3 else Archive(cluster)
        stop = threading.Event()
        writers = [threading.Thread(target=slide, args=(cluster, source, stop)) for source in "st"]
        for writer in writers:
            writer.start()
        archiver = archive.start()
        archive.catch_up()
        if s3:
            s3.mode = "down"
            eventually(lambda: archive.note()["lag_ms"] > 2500)
            s3.mode = "flaky"

        # All this is in no backup.
        apply(cluster, {"network.toml": network("s", "t", "wide", "added", "idle")})
        cluster.write("added", insert={"item": [[7]]})
        blobs = [[os.urandom(1 << 18).hex()] for _ in range(20)]
        cluster.write("wide", insert={"blob": blobs, "item": [[1]]})
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(n: number) .output q q(n) :- s(n).")
        cluster.ok("operator", "PUT", "/v1/subscriptions/all", {"queries": ["q"]})
        cluster.signal("log-0")
        archive.catch_up()
        archiver.process.kill()
        stop.set()
        for writer in writers:
            writer.join()

        restored, printed = archive.restore(hosts=3)
        expected = positions_at(cluster, printed["cut"])
        assert printed["revision"] == status(cluster)["revision"] and (not s3 or s3.faults)
        with restored:
            for source in "st":
                end = expected[source]
                assert items(restored, source) == list(range(max(1, end - 4), end + 1))
                producer = restored.ok("operator", "GET", f"/v1/sources/{source}/producers/slider")
                assert (producer["seq"], producer["position"], producer["checkpoint"]) == (end, end, str(end))
            assert (items(restored, "added"), items(restored, "wide")) == ([7], [1])
            assert sorted(restored.ok("operator", "GET", "/v1/relations/wide/blob")["rows"]) == sorted(blobs)
            assert restored.ok("operator", "GET", "/v1/subscriptions/all")["queries"] == ["q"]
            assert [restored.write(source, insert={"item": [[8]]}) for source in ("added", "idle")] == [2, 1]


def test_after_a_restore_only_the_new_cluster_adds_to_the_archive():
    with Cluster(FILES) as old:
        archive = Archive(old)
        archiver = archive.start()
        archive.catch_up()
        old.write("s", insert={"item": [[1]]})
        before = archive.catch_up()
        old.write("s", delete={"item": [[1]]}, insert={"item": [[2]]})
        after = archive.catch_up()

        assert archive.try_restore().returncode == 0
        assert all(b"Restored" not in record.read_bytes() for record in archive.records())
        new, printed = archive.restore("--at", before)
        assert printed["time"] <= before
        assert wait_for(archiver.has_ended) and "has been restored" in archiver.said()
        assert archive.note()["state"] == "replaced"
        with new:
            assert items(new, "s") == [1] and not archive.note(new)
            successor = archive.start(cluster=new)
            new.write("s", insert={"item": [[3]]})
            archive.catch_up(new)
            old.write("s", insert={"item": [[4]]})
            again = archive.start()
            assert wait_for(again.has_ended) and "has been restored" in again.said()

            # A signal has even a standby add the latest cuts.
            standby = archive.start(cluster=new)
            eventually(lambda: "standing by" in standby.said() or "is active" in standby.said())
            successor.process.kill()
            new.write("s", insert={"item": [[5]]})
            standby.process.terminate()
            assert standby.process.wait() == 0
        for flags, expected in ([], [1, 3, 5]), (["--at", after], [2]):
            with archive.restore("--as-copy", *flags)[0] as copy:
                assert items(copy, "s") == expected


def test_a_restore_within_a_batch_has_all_of_it_as_that_was_written_by_then():
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        archive.start()
        cluster.write("s", insert={"item": [[0]]})
        archive.catch_up()
        batch = {"transactions": [{"insert": {"item": [row]}, "alone": True} for row in numbers(1, 300)]}
        cluster.await_cut("s", cluster.ok("source:s", "POST", "/v1/sources/s/batches", batch)["position"])
        cluster.write("s", insert={"item": [[300]]})
        archive.catch_up()
        first = cluster.ok("operator", "GET", "/v1/sources/s/transactions?after=1&limit=1&cuts=true")
        restored, printed = archive.restore("--as-copy", "--at", first["time"])
        assert printed["time"] == first["time"] and 1 < positions_at(cluster, printed["cut"])["s"] < 300
        with restored:
            assert items(restored, "s") == list(range(300))


def test_damage_is_an_error_that_names_the_last_good_time():
    with Cluster(FILES) as cluster:
        archive = Archive(cluster)
        archiver = archive.start()
        archive.catch_up()
        for n in range(2):
            cluster.write("s", insert={"item": [[n]]})
            archive.catch_up()
        archiver.process.terminate()
        archiver.process.wait()
        whole = json.loads(archive.try_restore().stdout)

        *_, inner, last = archive.records()
        for record, damage in [
            (inner, lambda _: None),
            (inner, lambda bytes: bytes[:-1]),
            (inner, lambda _: last.read_bytes()),
            (last, lambda bytes: bytes[:-20] + bytes[-20:][::-1]),
            (last, lambda _: b""),
        ]:
            sound = record.read_bytes()
            record.unlink()
            if (damaged := damage(sound)) is not None:
                record.write_bytes(damaged)
            failed = archive.try_restore()
            assert failed.returncode == 1 and str(record.relative_to(archive.folder)) in failed.stderr
            good = failed.stderr.split("The last good time is ")[1].strip()
            assert json.loads(archive.try_restore("--at", good).stdout)["time"] == good < whole["time"]
            assert record != last or damaged or "is damaged" in cluster.cli("archive", "--to", archive.url).stderr
            record.write_bytes(sound)

        [backup] = archive.folder.glob("backups/*")
        backup.write_bytes(backup.read_bytes()[:-1])
        assert "is damaged or cut off" in archive.cli("restore", "--data", cluster.folder / "new").stderr
        assert archive.records()[-1] == last and not (cluster.folder / "new").exists()
        assert "has nothing before" in archive.try_restore("--at", "2020-01-01T00:00:00+01:00").stderr

        # The archiver mends that with another backup.
        archive.start()
        assert wait_for(lambda: archive.try_restore().returncode == 0)


def test_a_token_is_read_from_its_file_again_and_revocations_are_archived():
    with Cluster(FILES) as cluster:
        archive, file = Archive(cluster), cluster.folder / "token"
        file.write_text(cluster.token("operator", 4) + "\n")
        archiver = archive.start("--token-file", file)
        eventually(archive.note)
        leaked = cluster.token("tenant:a")
        run(cluster, "revoke", "tenant:a")
        assert wait_for(lambda: "expired" in archiver.said())
        file.write_text(cluster.token("operator"))
        archive.catch_up()
        with archive.restore()[0] as restored:
            assert restored.call(None, "GET", "/v1/queries", token=leaked)[0] == 401
