"""A backup that succeeds is in the place that its name leads to, and `restore` reads one from there."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, Cluster
from harness.sinks import FILES

# More than a pipe holds, even when compressed.
ROWS = [[os.urandom(50).hex(), n] for n in range(3000)]


def backup(cluster, name, **how):
    how = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | how
    return subprocess.run([BINARY, "backup", name], env=cluster.access(), **how)


def restore(name, data, **how):
    return subprocess.run([BINARY, "restore", name, "--data", data], capture_output=True, **how)


@pytest.mark.bug(555)
def test_a_backup_goes_where_its_name_leads(tmp_path):
    os.chdir(tmp_path)
    (tmp_path / "volume").mkdir()
    (tmp_path / "volume/old").write_text("last week's")
    # A build with this bug replaces whatever is named, so no name here is one of /dev.
    links = {"link": "volume/old", "dangling": "volume/link", "volume/link": "new", "stdout": "/proc/self/fd/1"}
    for link, target in links.items():
        os.symlink(target, link)
    os.mkfifo("pipe")
    with Cluster(FILES) as cluster, ThreadPoolExecutor() as pool:
        cluster.write("s", insert={"e": ROWS})
        uploaded = pool.submit((tmp_path / "pipe").read_bytes)
        with open("redirected", "wb") as file:
            done = {name: backup(cluster, name) for name in ["link", "dangling", "pipe", "-", "stdout"]}
            done["redirected"] = backup(cluster, "stdout", stdout=file)
        assert [it.returncode for it in done.values()] == [0] * 6, done
        assert "cut" in json.loads(done["pipe"].stdout) and "cut" in json.loads(done["-"].stderr.splitlines()[-1])
        assert all(map(os.path.islink, links)) and (tmp_path / "pipe").is_fifo()

        for number, name in enumerate(["volume/old", "volume/new", "redirected"]):
            assert restore(name, f"from-file-{number}").returncode == 0, name
        for number, (name, sent) in enumerate([("-", uploaded.result()), ("/dev/stdin", done["stdout"].stdout)]):
            assert restore(name, f"from/stream-{number}", input=sent).returncode == 0, name
        cut_off = restore("-", "cut-off", input=done["-"].stdout[:-1])
        assert cut_off.returncode == 1 and b"cannot be restored" in cut_off.stderr and not os.path.exists("cut-off")

        (tmp_path / "streamed").write_bytes(done["-"].stdout)
        cluster.restore(tmp_path / "streamed")
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(x: symbol, n: number) .output q q(x, n) :- e(x, n).")
        assert sorted(cluster.ok("operator", "GET", "/v1/queries/q/answer?at_least=s:1")["rows"]) == sorted(ROWS)


@pytest.mark.bug(555)
def test_a_backup_that_does_not_arrive_fails(tmp_path):
    reader, unread = os.pipe()
    os.close(reader)
    (tmp_path / "circle").symlink_to(tmp_path / "circle")
    os.mkfifo(tmp_path / "pipe")
    # It takes one byte, and leaves.
    uploader = subprocess.Popen(["head", "-c1", tmp_path / "pipe"], stdout=subprocess.DEVNULL)
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"e": ROWS})
        failures = [backup(cluster, name) for name in [tmp_path / "pipe", tmp_path, tmp_path / "circle"]]
        failures += [backup(cluster, "-", stdout=unread), backup(cluster, "-", stdout=os.openpty()[1])]
    uploader.wait()
    causes = [b"Broken pipe", b"Is a directory", b"symbolic links", b"Broken pipe", b"is a terminal"]
    for done, cause in zip(failures, causes, strict=True):
        assert done.returncode == 1 and cause in done.stderr, done


@pytest.mark.bug(641)
def test_a_backup_does_not_share_its_stream_with_messages(tmp_path):
    with Cluster(FILES) as cluster, open(tmp_path / "saved", "wb") as file:
        for stream in subprocess.PIPE, file:
            done = backup(cluster, "-", stdout=stream, stderr=subprocess.STDOUT)
            assert done.returncode == 1, "it succeeds, and `restore` would refuse what it has written"
            assert b"standard error elsewhere" in (done.stdout or (tmp_path / "saved").read_bytes())
