"""Bug 185, again. With `sslmode=require` and `sslrootcert`, the feed must take a certificate that psql takes, or say how to go on. Both are made
as Postgres's manual says ("Creating Certificates"): one is self-signed, and one is signed by an authority. With CONTROL=1 there is no `sslrootcert`."""
from feedkit import *

recipes = {
    "self-signed": ["req -new -x509 -days 365 -nodes -out data/server.crt -keyout data/server.key -subj /CN=localhost", "x509 -in data/server.crt -out root.crt"],
    "signed by an authority": ["req -new -x509 -days 365 -nodes -out root.crt -keyout root.key -subj /CN=root",
                               "req -new -nodes -out server.csr -keyout data/server.key -subj /CN=localhost",
                               "x509 -req -in server.csr -days 365 -CA root.crt -CAkey root.key -CAcreateserial -out data/server.crt"],
}
refused = []
for name, recipe in recipes.items():
    postgres = Postgres("ssl=on")
    for words in recipe:
        postgres.as_owner("openssl", *words.split())
    with postgres, Cluster(network("rule(id: number)")) as cluster:
        postgres.url += "?sslmode=require" + ("" if os.environ.get("CONTROL") else f"&sslrootcert={postgres.folder}/root.crt")
        postgres.sql("CREATE TABLE rule (id int PRIMARY KEY); INSERT INTO rule VALUES (1)")  # psql takes it.
        with Feed(cluster, postgres) as feed:
            wait_for(lambda: rows(cluster, "rule") or feed.has_stopped(), 60) or unclear("the feed hangs: " + feed.log()[-500:])
            refused += [f"{name}: {feed.log().splitlines()[-1]}"] if feed.has_stopped() and "CA:FALSE" not in feed.log() else []
broken(f"psql takes these certificates, and the feed refuses them with no way on: {refused}") if refused else holds("it takes them, or names the remedy")
