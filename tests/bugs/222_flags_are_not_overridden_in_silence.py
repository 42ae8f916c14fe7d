"""With a token, `--tenant acme` acts as acme or is refused. It neither gives another's answer, nor deletes another's query.

And a write for the cluster in `--data` does not go to the one in the environment.
"""
from kit import *

FILES = {"network.toml": '[sources.db]\nschema = "db.dl"\n[views.open]\nfrom = ["db.open"]\ntenant_column = "tenant"\n', "db.dl": ".decl open(tenant: symbol, vm: symbol)"}
with Cluster(FILES) as cluster:
    for who in "operator", "tenant:acme", "tenant:globex":
        cluster.call(who, "PUT", "/v1/queries/alarms", ".decl a(vm: symbol) .output a a(vm) :- open(_, vm).")
    position = cluster.write("db", insert={"open": [["acme", "of-acme"], ["globex", "of-globex"]]})

    def as_acme(who, *words):
        environment = os.environ | {"CUTWATER_URL": ",".join(cluster.urls()), "CUTWATER_TOKEN": cluster.token(who)}
        return subprocess.run([BINARY, *words, "--tenant", "acme"], env=environment, capture_output=True, text=True, timeout=60)

    answer, faults = ("answer", "alarms", "--at-least", f"db:{position}"), []
    if (own := as_acme("tenant:acme", *answer)).stdout.split() != ["of-acme"]:
        broken(f"acme's own token gives {own}")
    for who in "operator", "tenant:globex":
        if "of-globex" in as_acme(who, *answer).stdout:
            faults.append(f"with the token of {who}, acme's answer has globex's row")
        said = as_acme(who, "query", "remove", "alarms").stdout.strip()
        if cluster.call(who, "GET", "/v1/queries")[1] == []:
            faults.append(f"`query remove --tenant acme` says {said!r}, and has deleted the query of {who}")
    environment = os.environ | {"CUTWATER_URL": ",".join(cluster.urls()), "CUTWATER_TOKEN": cluster.token("source:db")}
    write = lambda data: subprocess.run([BINARY, "write", "db", "-i", "open(acme, staged)", "--data", data], env=environment, capture_output=True, text=True, timeout=60)
    if write(cluster.folder / "staging").returncode == 0:
        faults.append("a write for another folder's cluster went to this one")
    if (same := write(cluster.data())).returncode:
        faults.append(f"a write for this folder's cluster is refused: {same.stderr}")
    broken("; ".join(faults)) if faults else holds("nobody else's query was read or deleted")
