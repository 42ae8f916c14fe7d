"""The environment does not override in silence whom or which cluster a command's flags name."""

import os
import subprocess

import pytest
from harness import BINARY, PORT, Cluster

pytestmark = pytest.mark.bug(222)

FILES = {
    "network.toml": 'sources.db.schema = "db.dl"\nviews.open = { from = "db.open", tenant_column = "tenant" }',
    "db.dl": ".decl open(tenant: symbol, vm: symbol)",
}


def with_token(cluster, token, *words):
    environment = os.environ | {"CUTWATER_URL": ",".join(cluster.urls()), "CUTWATER_TOKEN": token}
    return subprocess.run([BINARY, *words], env=environment, capture_output=True, text=True, timeout=60)


def test_a_token_for_a_folder_is_none_of_the_cluster_whose_secret_is_in_the_environment():
    with Cluster(FILES) as live, Cluster(FILES, port=PORT + 200) as staging:
        made = live.cli("token", "operator", "--data", staging.data())
        assert with_token(live, made.stdout.strip() or "none", "status").returncode != 0


def test_with_a_token_the_flag_tenant_neither_reads_nor_deletes_anothers_query():
    with Cluster(FILES) as cluster:
        for who in "operator", "tenant:acme", "tenant:globex":
            cluster.ok(who, "PUT", "/v1/queries/alarms", ".decl a(vm: symbol) .output a a(vm) :- open(_, vm).")
        position = cluster.write("db", insert={"open": [["acme", "of-acme"], ["globex", "of-globex"]]})
        answer = ("answer", "alarms", "--at-least", f"db:{position}", "--tenant", "acme")
        assert with_token(cluster, cluster.token("tenant:acme"), *answer).stdout.split() == ["of-acme"]
        for who in "operator", "tenant:globex":
            assert "of-globex" not in with_token(cluster, cluster.token(who), *answer).stdout
            with_token(cluster, cluster.token(who), "query", "remove", "alarms", "--tenant", "acme")
            assert cluster.ok(who, "GET", "/v1/queries") != []


def test_a_write_for_another_folders_cluster_does_not_go_to_the_one_in_the_environment():
    with Cluster(FILES) as cluster:
        write = (cluster.token("source:db"), "write", "db", "-i", "open(acme, staged)", "--data")
        assert with_token(cluster, *write, cluster.folder / "staging").returncode != 0
        assert with_token(cluster, *write, cluster.data()).returncode == 0
