"""A feed that is no superuser runs a table owner's function when it plans its snapshot's query."""
from feedkit import *

with Postgres() as postgres, Cluster(network("rule(id: number, vm: symbol)")) as cluster:
    postgres.sql("""CREATE ROLE app; CREATE ROLE feed LOGIN REPLICATION; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE TABLE rule (id int PRIMARY KEY, vm text); GRANT SELECT ON rule TO feed;
        CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN ASSERT current_user <> ''feed'', ''trapped''; RETURN 1; END';
        CREATE INDEX ON rule ((id + trap())); RESET ROLE; CREATE PUBLICATION cutwater_db FOR TABLE rule""")
    postgres.url = postgres.url.replace("postgres@", "feed@")
    with Feed(cluster, postgres) as feed:
        wait_for(lambda: feed.has_stopped() or "following Postgres" in feed.log(), 60)
        if "trapped" in feed.log():
            broken("the function of `app` ran as the feed's user")
        holds("it was not run")
