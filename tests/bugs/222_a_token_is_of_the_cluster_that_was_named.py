"""Bug 222. `cutwater token --data staging` gives a token of that cluster, or is refused. It gives none of the cluster whose secret is in the environment.
With CONTROL=1 the environment has no secret."""
from feedkit import *

with Cluster(network("a(id: number)")) as live, Cluster(network("a(id: number)"), port=PORT + 200) as staging:
    environment = os.environ if os.environ.get("CONTROL") else access(live)
    made = subprocess.run([BINARY, "token", "operator", "--data", staging.data()], env=environment, capture_output=True, text=True)
    used = subprocess.run([BINARY, "status", "--url", live.urls()[0], "--token", made.stdout.strip() or "none"], capture_output=True)
    broken("the token for staging is the live cluster's operator's") if used.returncode == 0 else holds("it is no token of the live cluster")
