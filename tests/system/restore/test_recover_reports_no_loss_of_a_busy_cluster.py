"""`recover` reports no loss of a sound cluster whose sets of log servers it copies at different moments."""

import itertools
import threading
from collections import Counter

import pytest
from harness import eventually
from harness.hosts import SixHosts
from harness.recovery import is_healthy, recover


@pytest.mark.slow
@pytest.mark.bug(514)
def test_recover_reports_no_loss_of_a_sound_cluster():
    def write():
        while not is_over.is_set():
            cluster.offer(next(keys), 1)

    is_over, keys = threading.Event(), itertools.count(10)
    with SixHosts() as cluster:
        cluster.add(1)
        eventually(lambda: is_healthy(cluster))
        threads = [threading.Thread(target=write) for _ in range(2)]
        for thread in threads:
            thread.start()
        try:
            found = Counter(it["kind"] for _ in range(40) for it in recover(cluster)["findings"])
        finally:
            is_over.set()
            for thread in threads:
                thread.join()
        assert not found, f"40 runs against a sound cluster report {dict(found)}"
