"""docs/feeds.md: the feed must read the table that psql reads with the same string and environment, or refuse (bug 146).
With CONTROL=1 the role has the path, and the string names the database."""
from feedkit import *

TABLE = "CREATE TABLE {0} (id int PRIMARY KEY, vm text); INSERT INTO {0} VALUES (1, '{1}');"
faults = []
for number, (suffix, environment) in enumerate([("/postgres", {"PGOPTIONS": "--search-path=prod"}), ("/postgres", {"PGOPTIONS": "-c SEARCH_PATH=prod"}),
        ("/postgres", {"PGOPTIONS": "-c role=prod"}), ("", {"PGDATABASE": "live"}), ("?service=live", {}), ("", {"PGSERVICE": "live"})]):
    with Postgres() as postgres, Cluster(network("rule(id: number, vm: symbol)")) as cluster:
        postgres.sql("CREATE ROLE prod SUPERUSER; CREATE SCHEMA prod;" + TABLE.format("prod.rule", "prod") + TABLE.format("public.rule", "other"))
        postgres.sql("CREATE DATABASE live")
        base = postgres.url.removesuffix("/postgres")
        postgres.url = base + "/live"
        postgres.sql(TABLE.format("rule", "prod"))
        (cluster.folder / "services").write_text("[live]\ndbname=live\n")
        if not os.environ.get("CONTROL"):
            postgres.url = base + suffix
        given = {} if os.environ.get("CONTROL") else environment | {"PGSERVICEFILE": str(cluster.folder / "services")}
        table = subprocess.check_output([postgres.bin / "psql", "-XqAtc", "SELECT vm FROM rule", postgres.url], text=True, env=os.environ | given).strip()
        with Feed(cluster, postgres, **given) as feed:
            wait_for(lambda: feed.has_stopped() or rows(cluster, "rule"), 30)
            if (found := rows(cluster, "rule")) not in ([], [(1, table)]):
                faults.append(f"with {suffix!r} and {environment} psql reads {table!r}, and the source has {found}")
broken("\n".join(faults)) if faults else holds("refused, or the same table")
