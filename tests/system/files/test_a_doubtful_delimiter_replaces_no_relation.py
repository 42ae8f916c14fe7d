"""`--replace` does not guess between two delimiters that both fit."""

import pytest
from harness import Cluster, Postgres, network, settled


@pytest.mark.bug(415)
@pytest.mark.parametrize("flags", ["", "-F ';'"], ids=["trigger", "control"])
def test_a_doubtful_delimiter_replaces_no_relation(flags):
    with Cluster(network("owner(vm: symbol, name: symbol)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE owner (vm, name) AS VALUES ('vm-1', 'Smith, Jo'), ('vm-2', 'Doe, Al')")
        export = f"{postgres.bin}/psql -XAt {flags} -c 'TABLE owner' {postgres.url}"

        done = cluster.cli("write", "db", "--from", export, "--relation", "owner", "--replace", "--no-header")

        outcome = done.returncode, settled(cluster, "owner")
        assert outcome in [(1, []), (0, postgres.sql("TABLE owner"))], f"{outcome} {done.stderr!r}"
        assert done.returncode == 0 or "--delimiter" in done.stderr
