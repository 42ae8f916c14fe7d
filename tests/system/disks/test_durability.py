"""What was confirmed is on the disk, and not only in the kernel's cache."""

import random
import re
import subprocess
import threading
import time

import pytest
from harness import BINARY, PORT, Cluster, HarnessError, wait_for
from harness.faults import require_root
from harness.steps import run

FILES = {
    "s.dl": ".decl item(n: number, pad: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.item = { from = "s.item", public = true }',
}
PRODUCERS = 4
"""They share 100 writes a second, so that the rate does not depend on how long a sync takes."""


class OnThinVolume(Cluster):
    """Its folder is on ext4 in a sparse file that claims 8 GiB, and whose pool is a small tmpfs."""

    def __init__(self):
        super().__init__(FILES)
        self.sh("mkdir pool disk && mount -t tmpfs -o size=500m pool pool && truncate -s 8G pool/volume")
        # The file system's own blocks stay allocated in the pool.
        options = "packed_meta_blocks=1,nodiscard,lazy_itable_init=0,lazy_journal_init=0"
        self.sh(f"mkfs.ext4 -q -N 4096 -J size=16 -O ^resize_inode -E {options} pool/volume")
        self.sh("fallocate -l 40m pool/volume && mount -o loop pool/volume disk")

    def sh(self, command):
        subprocess.run(command, shell=True, cwd=self.folder, check=True)

    def data(self, host=1):
        return self.folder / "disk/data"

    def has_aborted(self):
        """If a block of its own is refused, the file system aborts for good."""
        try:
            (self.folder / "disk/probe").touch()
        except OSError:
            return True
        return False


def write_through_an_outage(cluster):
    """Gives each producer's last confirmed position, and whether writes came after the outage."""
    confirmed, done = [], threading.Event()

    def write(producer):
        n = producer + 1
        while not done.is_set() and len(confirmed) < 5000:
            row = [n, random.Random(n).randbytes(2000).hex()]
            body = {"producer": f"p{producer}", "seq": n, "insert": {"item": [row]}}
            url = f"http://127.0.0.1:{PORT}"
            status, answer = cluster.once("source:s", "POST", "/v1/sources/s/transactions", body, url=url, timeout=5)
            if status == 200:
                confirmed.append((body["producer"], answer["position"]))
                n += PRODUCERS
            time.sleep(0.01 * PRODUCERS)

    # A sync would leave the new folders' blocks in the journal alone, and so without room in the pool.
    cluster.sh("fsfreeze -f disk && fsfreeze -u disk")
    writers = [threading.Thread(target=write, args=[producer], daemon=True) for producer in range(PRODUCERS)]
    for writer in writers:
        writer.start()
    time.sleep(5)
    cluster.sh("fstrim disk && (cat /dev/zero > pool/filler 2>/dev/null; true)")
    time.sleep(2)
    cluster.sh("sync -f disk/data 2>/dev/null; true")  # The kernel does this by itself within 30 s.
    before = len(confirmed)
    cluster.sh("rm pool/filler")
    assert "os error" in cluster.log(), "no node met an error"
    has_recovered = not cluster.has_aborted() and wait_for(lambda: len(confirmed) > before + 300, 40)
    done.set()
    for writer in writers:
        writer.join()
    return dict(confirmed), has_recovered


@pytest.mark.bug(2)
@pytest.mark.timeout(300)
def test_no_write_is_lost_by_a_failed_writeback_and_a_later_reboot():
    """The disk refuses writes for 2 s. What the log servers then read back from the cache need not be durable."""
    require_root()
    for _ in range(12):
        with OnThinVolume() as cluster:
            confirmed, has_recovered = write_through_an_outage(cluster)
            if cluster.has_aborted():
                continue  # That is not the fault that is meant.
            time.sleep(5)
            cluster.stop()
            cluster.sh("umount disk && mount -o loop pool/volume disk")
            cluster.start()
            for producer, position in confirmed.items():
                assert cluster.ok("source:s", "GET", f"/v1/sources/s/producers/{producer}")["position"] >= position
            assert has_recovered, "writes did not go on after the disk's return"
            return
    raise HarnessError("the file system aborted in every run")


@pytest.mark.bug(5)
def test_a_restore_syncs_the_parent_of_the_folder_that_it_makes(tmp_path):
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"item": [[1, ""]]})
        run(cluster, "backup", cluster.folder / "saved")
        strace = ["strace", "-f", "-y", "-e", "trace=fsync,fdatasync,syncfs,sync", "-o", cluster.folder / "trace"]
        subprocess.run([*strace, BINARY, "restore", cluster.folder / "saved", "--data", tmp_path / "new"], check=True)
        trace = (cluster.folder / "trace").read_text()
        assert f"<{tmp_path.resolve()}>" in trace or re.search(r" sync(fs)?\(", trace)
