"""docs/feeds.md: `--database` is "a connection string in either of libpq's forms", and the `search_path` "serves only to find the tables".
The string sets the path with `options`. The feed must read the table that psql reads with it, or refuse. With CONTROL=1 the role has the path."""
from feedkit import *

with Postgres() as postgres, Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    postgres.sql("""CREATE SCHEMA prod; CREATE TABLE prod.rule (id int PRIMARY KEY, vm text); INSERT INTO prod.rule VALUES (1, 'prod');
                    CREATE TABLE public.rule (id int PRIMARY KEY, vm text); INSERT INTO public.rule VALUES (2, 'other')""")
    if os.environ.get("CONTROL"):
        postgres.sql("ALTER ROLE postgres SET search_path = prod")
    else:
        postgres.url += "?options=-csearch_path%3Dprod"
    with Feed(cluster, postgres) as feed:
        wait_for(lambda: feed.has_stopped() or rows(cluster, "rule"), 30)
        found, table = rows(cluster, "rule"), postgres.sql("SELECT * FROM rule")
        holds("refused, or the same table") if found in ([], table) else broken(f"psql reads {table} with that string, and the source has {found}")
