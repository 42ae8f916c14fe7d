"""A store that is slow, far or odd costs time, and never passes for a shorter archive."""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import unquote

import pytest
from harness import wait_for
from harness.archives import Archive, load, start_with_parts


class Link:
    """Forwards to a port, at so many bytes a second for all connections together."""

    def __init__(self, port, rate):
        self.target, self.rate, self.free_at, self.lock = port, rate, 0.0, threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target))
            for ends in (near, far), (far, near):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink):
        with suppress(OSError):
            while data := source.recv(16384):
                with self.lock:
                    due = self.free_at = max(self.free_at, time.monotonic()) + len(data) / self.rate
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@pytest.mark.slow
@pytest.mark.bug(1069)
def test_a_backup_and_a_restore_may_take_longer_than_the_timeout(cluster, s3):
    """A part needs 20 s on the link, and the timeout is 5 s."""
    slow = {"AWS_ENDPOINT_URL": Link(s3.port, 400_000).url, "AWS_TIMEOUT": "5s"}
    archive = Archive(cluster, s3.url, s3.environment | slow)
    load(cluster, 3)
    archiver = archive.start()
    assert wait_for(lambda: "a backup is archived" in archiver.said(), 100), archiver.said()
    assert (done := archive.try_restore()).returncode == 0, done.stderr


@pytest.mark.bug(1069)
def test_an_error_of_the_store_names_no_last_good_time(cluster, s3):
    load(cluster, 3)
    archive, put = Archive(cluster, s3.url, s3.environment), []
    s3.intercept = lambda _, path: put.append(path) if "/parts/" in path else None
    archive.stop(start_with_parts(archive, "record"))
    # The first is of the backup, and the last of a record.
    parts = sorted(set(put))
    for refused in parts[0], parts[-1]:
        s3.intercept = lambda _, path, refused=refused: (403, "AccessDenied") if path == refused else None
        failed = archive.try_restore()
        assert "cannot read the archive" in failed.stderr and "good time" not in failed.stderr


@pytest.mark.bug(1146)
def test_an_error_in_place_of_a_listing_is_no_empty_folder(cluster, s3):
    archive, asked = Archive(cluster, s3.url, s3.environment), set()
    archive.stop(archive.start())
    whole = archive.try_restore().stdout

    def fail_once(_, path):
        is_first = "list-type" in path and unquote(path) not in asked
        asked.add(unquote(path))
        return (200, "InternalError") if is_first else None

    s3.intercept = fail_once
    assert whole and archive.try_restore().stdout == whole


@pytest.mark.slow
@pytest.mark.bug(1070)
def test_a_restore_from_afar_ends_beside_a_live_archiver(cluster, s3):
    """Each of the restore's requests takes 300 ms, and the archiver adds a record every second."""
    stop = threading.Event()

    def trickle():
        while not stop.wait(0.2):
            cluster.append("s", insert={"blob": [[str(time.time())]]})

    (writer := threading.Thread(target=trickle, daemon=True)).start()
    near = Archive(cluster, s3.url, s3.environment | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{s3.port}"})
    archiver = near.start()
    near.catch_up()
    s3.intercept = lambda *_: time.sleep(0.3)
    Archive(cluster, s3.url, s3.environment).run("restore", "--data", cluster.folder / "new")
    stop.set()
    writer.join()
    assert wait_for(archiver.has_ended) and "has been restored" in archiver.said()
