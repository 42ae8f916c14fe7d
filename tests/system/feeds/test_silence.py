"""A source that falls silent is named as stale."""

import time

import cutwater
from harness import Cluster, Feed, Postgres, eventually, network, node

QUERY = ".decl q(n: number) .output q q(n) :- {}(n)."


def files(**expected):
    lines = [f'sources.{it}.schema = "s.dl"\nviews.{it} = {{ from = "{it}.n", public = true }}' for it in "abc"]
    lines += [f'sources.{source}.expect_every = "{every}"' for source, every in expected.items()]
    return {"s.dl": ".decl n(n: number)", "network.toml": "\n".join(lines)}


def stale(cluster):
    return cluster.ok("operator", "GET", "/v1/status")["stale"]


def test_a_silent_source_is_named_in_all_that_depends_on_it_until_it_is_written_to():
    with Cluster(files(a="2s")) as cluster, cutwater.Client(cluster.urls(), cluster.token("tenant:t")) as client:
        for name in "ab":
            client.add_query(name, QUERY.format(name))
        events = client.watch("a")
        assert next(event for event in events if event.stale).stale == {"a"}
        assert client.answer("a").stale == client.ask(QUERY.format("a")).stale == {"a"}
        assert not client.answer("b").stale and not client.ask(QUERY.format("b")).stale
        assert "the source a is stale" in cluster.cli("status").stdout
        assert 'cutwater_source_stale{source="a"} 1' in cluster.ok("monitor", "GET", "/metrics")

        cluster.write("a", insert={"n": [[1]]})
        diff = next(event for event in events if event.kind == "diff")
        assert not diff.stale
        for event in events:
            # The steady time counts too, and is neither read nor rounded together with the time of day.
            silence = (event.time - diff.time).total_seconds()
            assert silence > 1.9 if event.stale else silence < 2
            if event.stale:
                break

        cluster.crash()
        cluster.start()
        script = """const [urls, tenant, source] = process.argv.slice(2);
            const [reader, writer] = [tenant, source].map((token) => new cutwater.Client(urls, token));
            const { value } = await reader.watch("a").next();
            await writer.heartbeat("a");
            console.log(JSON.stringify([value.stale, (await reader.answer("a", { atLeast: { a: 2 } })).rows]));
            process.exit();"""
        tokens = cluster.token("tenant:t"), cluster.token("source:a")
        assert node(script, ",".join(cluster.urls()), *tokens) == [["a"], [[1]]]

        cluster.define(files(a="never", c="1s"))
        assert cluster.cli("apply", cluster.folder / "network.toml").returncode == 0
        eventually(lambda: stale(cluster) == ["c"])
        for wrong in "soon", "0s":
            cluster.define(files(a=wrong))
            assert "expect_every" in cluster.cli("check", cluster.folder / "network.toml").stderr


def test_a_source_is_stale_once_its_feed_has_died_and_needs_no_setting():
    with Postgres() as postgres, Cluster(network("rule(id: number)")) as cluster:
        postgres.sql("CREATE TABLE rule(id int PRIMARY KEY)")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            assert stale(cluster) == []
        cluster.crash()
        cluster.start()
        time.sleep(20)
        eventually(lambda: stale(cluster) == ["db"])


def test_an_idle_feed_writes_as_often_as_its_source_expects():
    defined = network("rule(id: number)")
    defined["network.toml"] = defined["network.toml"].replace("[sources.db]", '[sources.db]\nexpect_every = "1s"')
    with Postgres() as postgres, Cluster(defined) as cluster:
        postgres.sql("CREATE TABLE rule(id int PRIMARY KEY)")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            eventually(lambda: cluster.ok("operator", "GET", "/v1/relations/db/rule")["positions"]["db"] > 20)
        eventually(lambda: stale(cluster) == ["db"])
