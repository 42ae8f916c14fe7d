"""Bug 185, again. psql refuses this server, as its certificate is not of the authority that was named, or has been revoked. So must the feed.
With CONTROL=1 the mode is verify-ca, with the other authority."""
from feedkit import *

postgres = Postgres("ssl=on")
openssl = lambda words: postgres.as_owner("openssl", *words.split())
for name in ("server", "other"):
    openssl(f"req -x509 -newkey rsa:2048 -nodes -subj /CN={name}-authority -keyout {name}-ca.key -out {name}-ca.crt")
openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=db -CA server-ca.crt -CAkey server-ca.key -keyout data/server.key -out data/server.crt "
        "-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1")
(postgres.folder / "ca.cnf").write_text("[ca]\ndefault_ca=it\n[it]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=9\ncertificate=server-ca.crt\nprivate_key=server-ca.key\n")
postgres.as_owner("touch", "index")
openssl("ca -config ca.cnf -revoke data/server.crt")
openssl("ca -config ca.cnf -gencrl -out revoked.crl")
plain, folder = postgres.url, postgres.folder
cases = [(f"sslmode=require&sslrootcert={folder}/other-ca.crt", {}), (f"sslmode=verify-full&sslrootcert={folder}/server-ca.crt", {"PGSSLCRL": f"{folder}/revoked.crl"})]
with postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    ignored = []
    for parameters, variables in [(f"sslmode=verify-ca&sslrootcert={folder}/other-ca.crt", {})] if os.environ.get("CONTROL") else cases:
        postgres.url = f"{plain}?{parameters}"
        psql = subprocess.run([postgres.bin / "psql", "-Xc", "SELECT 1", postgres.url], env=os.environ | variables, capture_output=True, text=True)
        if "certificate verify failed" not in psql.stderr:
            unclear("psql does not refuse it: " + psql.stderr)
        with Feed(cluster, postgres, **variables) as feed:
            wait_for(lambda: "following Postgres" in feed.log() or feed.has_stopped(), 60)
            ignored += [] if feed.has_stopped() else [(parameters, variables)]
    broken(f"psql refuses the certificate, and the feed takes it, with {ignored}") if ignored else holds("it refuses")
