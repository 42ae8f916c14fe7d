"""Bug 185, again. With `sslmode=require`, psql checks the certificate against ~/.postgresql/root.crt if that exists, and here refuses it. So must the feed.
With CONTROL=1 the file is named in `sslrootcert`."""
from feedkit import *

postgres = Postgres("ssl=on")
openssl = lambda words: postgres.as_owner("openssl", *words.split())
postgres.as_owner("mkdir", ".postgresql")
openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=other -keyout other.key -out .postgresql/root.crt")
openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout data/server.key -out data/server.crt -addext basicConstraints=CA:FALSE")
with postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    postgres.url += "?sslmode=require" + (f"&sslrootcert={postgres.folder}/.postgresql/root.crt" if os.environ.get("CONTROL") else "")
    home = {"HOME": str(postgres.folder)}
    psql = subprocess.run([postgres.bin / "psql", "-Xc", "SELECT 1", postgres.url], env=os.environ | home, capture_output=True, text=True)
    if "certificate verify failed" not in psql.stderr:
        unclear("psql does not refuse it: " + psql.stderr)
    with Feed(cluster, postgres, **home) as feed:
        wait_for(lambda: "following Postgres" in feed.log() or feed.has_stopped(), 60)
        holds("it refuses") if feed.has_stopped() and ("root.crt" in feed.log() or "certificate" in feed.log()) else broken("psql refuses the certificate, and the feed takes it")
