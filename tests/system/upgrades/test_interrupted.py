"""An upgrade that is interrupted, or finds no room, loses nothing."""

import os
import random
import re
import shutil
import subprocess
import time

import pytest
from harness import eventually
from harness.stored import Stored


@pytest.mark.parametrize("name", ["format6-unchanged", "format9-local", "format9-moved", "format11-moved"])
def test_an_upgrade_is_killed_again_and_again(name):
    cluster, rng = Stored(name), random.Random(name)
    for longest in [0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 1, 1.5]:
        for host in cluster.present:
            if host <= cluster.hosts:
                cluster.launch(host)
        time.sleep(rng.uniform(longest / 2, longest))
        for up in cluster.ups.values():
            os.killpg(up.pid, 9)
        cluster.crash()
    with cluster:
        cluster.assert_serves_the_same()


@pytest.mark.parametrize("pages", [0, 2, 8, 32])
def test_an_upgrade_on_a_full_disk_goes_on_once_there_is_room(pages):
    cluster = Stored("format9-local")
    data, old = cluster.data(), cluster.data().rename(cluster.folder / "old")
    data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", data], check=True)
    shutil.copytree(old, data, dirs_exist_ok=True)
    size = shutil.disk_usage(data).used + pages * 4096
    subprocess.run(["mount", "-o", f"remount,size={size}", data], check=True)
    cluster.launch()
    # With the most pages, it just fits.
    eventually(lambda: re.search("(?im)no space|^ready", cluster.log()))
    cluster.crash()
    subprocess.run(["mount", "-o", "remount,size=2g", data], check=True)
    with cluster:
        cluster.assert_serves_the_same()
