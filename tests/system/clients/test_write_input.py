"""What a writer is given is written whole, or refused."""

import json

import pytest
from harness import PORT, Cluster, Proxy, logged, network, node, settled


@pytest.mark.bug(183)
def test_typescript_takes_no_object_of_getters_for_empty():
    script = """
        const client = new cutwater.Client(...process.argv.slice(2));
        class Inventory {
          #ids = [1, 2];
          get rule() { return this.#ids.map((id) => [id]); }
        }
        const written = client.producer("db").write({ clear: ["rule"], insert: new Inventory() });
        console.log(JSON.stringify(await written.catch((error) => error.name)));
        await client.close();"""
    with Cluster(network("rule(id: number)")) as cluster:
        cluster.write("db", insert={"rule": [[1]]})
        outcome = node(script, cluster.urls()[0], cluster.token("source:db"))
        assert settled(cluster, "rule") == ([(1,), (2,)] if isinstance(outcome, int) else [(1,)])


@pytest.mark.bug(191)
def test_the_command_refuses_a_row_in_place_of_a_transaction():
    with Cluster(network("open(vm: symbol, port: number)")) as cluster:
        assert cluster.cli("write", "db", input='["vm-1", 22]\n["vm-2", 443]\n').returncode != 0


@pytest.mark.bug(141)
def test_the_command_writes_for_producers_with_odd_names():
    """Their `seq` rises by more than 1."""
    with Cluster(network("route(id: number)")) as cluster:
        errors = []
        for name in "loader\n", "eu\tloader", "a/..":
            lines = [json.dumps({"producer": name, "seq": seq, "insert": {"route": [[seq]]}}) for seq in (10, 20)]
            errors.append(cluster.cli("write", "db", input="\n".join(lines) + "\n").stderr)
        assert len(logged(cluster)) == 6, errors


@pytest.mark.bug(236)
def test_a_file_is_copied_before_the_cluster_is_waited_for(tmp_path):
    """Its export begins anew as soon as the command has called the cluster."""
    file = tmp_path / "blocked.csv"
    file.write_text("".join(f"{n},vm-{n}\n" for n in range(1000)))

    class Exporter(Proxy):
        def pump(self, source, target, is_response):
            file.write_text("0,vm-")
            super().pump(source, target, is_response)

    with Cluster(network("blocked(id: number, vm: symbol)")) as cluster:
        url = Exporter(PORT + 80, cluster.urls()[0]).url
        done = cluster.cli("write", "db", "--file", file, "--replace", "--url", url)
        assert len(settled(cluster, "blocked")) == 1000, done.stderr
