"""`recover` takes no catalog that has come since its copies for a lost one."""

import itertools
import threading
import time
from collections import Counter

import pytest
from harness import eventually
from harness.hosts import FILES, Hosts
from harness.recovery import is_healthy, recover


@pytest.mark.slow
@pytest.mark.bug(514)
@pytest.mark.parametrize("way", ["scale", "apply"])
def test_recover_reports_no_loss_while_the_catalog_changes(way):
    def write():
        while not is_over.is_set():
            cluster.offer(next(keys), 1)

    def change():
        for n in itertools.count():
            if is_over.wait(0.5):
                return
            if way == "scale":
                cluster.ok("operator", "PUT", "/v1/scale", {"gateways": 3 + n % 2}, url=cluster.url(1))
            else:
                cluster.define({"next.toml": FILES["network.toml"] + f'[views.v{n}]\nfrom = "s.item"\npublic = true\n'})
                cluster.cli("apply", cluster.folder / "next.toml", check=True)

    is_over, keys, found, runs = threading.Event(), itertools.count(10), Counter(), 0
    with Hosts() as cluster:
        cluster.add(1)
        eventually(lambda: is_healthy(cluster))
        threads = [threading.Thread(target=it) for it in (write, change)]
        for thread in threads:
            thread.start()
        try:
            end = time.monotonic() + 20
            while time.monotonic() < end:
                runs += 1
                found.update(it["kind"] for it in recover(cluster)["findings"])
        finally:
            is_over.set()
            for thread in threads:
                thread.join()
        assert not found["queries_lost"] + found["writes_lost"], f"{way}: {runs} runs report {dict(found)}"
