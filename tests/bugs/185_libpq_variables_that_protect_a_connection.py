"""Bug 185. feeds.md: "the feed refuses to start if [a variable of libpq] would change where or how it connects". With these, libpq 16 refuses this server (15 knows only the last).
So must the feed. With CONTROL=1 the variable is PGSSLMODE=require."""
from feedkit import *

cases = [{"PGSSLMODE": "require"}] if os.environ.get("CONTROL") else [{"PGSSLROOTCERT": "system"}, {"PGREQUIREAUTH": "scram-sha-256"}, {"PGGSSENCMODE": "require"}]
with Postgres() as postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    ignored = []
    for case in cases:
        psql = subprocess.run([postgres.bin / "psql", "-Xc", "SELECT 1", postgres.url], env=os.environ | case, capture_output=True, text=True)
        with Feed(cluster, postgres, **case) as feed:
            wait_for(lambda: "following Postgres" in feed.log() or feed.has_stopped(), 60)
            print(case, "psql:", psql.stderr.strip()[-90:] or "connects", "| feed:", feed.log().strip()[-60:])
            ignored += [case] if not feed.has_stopped() else []
    broken(f"the feed connects in plain text and unchecked with {ignored}") if ignored else holds("it refuses")
