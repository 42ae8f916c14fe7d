"""`recover` may open as many files as its hard limit allows, and says what to do if those are too few.

A cluster has 40 sources, and the command starts with a limit of 64 files.
"""

import json
import resource

import pytest
from harness import Cluster, eventually

SOURCES, LIMIT = 40, 64
FILES = {
    "s.dl": ".decl r(x: number)",
    "network.toml": "".join(f'sources.s{n}.schema = "s.dl"\n' for n in range(SOURCES)),
}


@pytest.mark.bug(1124)
def test_recover_works_with_a_low_soft_limit_of_open_files():
    with Cluster(FILES, "--log-servers", 3, "--shards", 1, "--retention", "2s") as cluster:
        for n in range(SOURCES):
            cluster.write(f"s{n}", insert={"r": [[x] for x in range(100)]})
        eventually(lambda: len(list(cluster.data(1).glob("nodes/log-*/source*.state"))) >= 2 * SOURCES, 90)

        def recover(hard):
            return cluster.cli(
                *("recover", cluster.folder / "network.toml", cluster.folder / "recovered"),
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, hard)),
            )

        done = recover(resource.getrlimit(resource.RLIMIT_NOFILE)[1])
        assert done.returncode == 0, done.stderr
        assert sum(source["rows"] for source in json.loads(done.stdout)["sources"]) == 100 * SOURCES

        refused = recover(LIMIT)
        assert refused.returncode == 1 and "ulimit -Hn" in refused.stderr, refused.stderr
