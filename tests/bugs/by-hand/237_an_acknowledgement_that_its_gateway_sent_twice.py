"""An acknowledgement that is answered `404` has changed nothing, also if its gateway sent it to the registry twice (bug 229).
The leader's reply is lost on its way to that gateway. One of its queries is deleted meanwhile, and the leader dies.
With a third argument, `control`, the reply is not lost. It needs nft, and a network namespace of its own."""
import re
from concurrent.futures import ThreadPoolExecutor

from feedkit import *

# Long names make the lookup and the acknowledgement the only large messages to the leader.
NAMES = ["a", "b", *(os.urandom(64).hex() for _ in range(30))]
url = lambda host: f"http://127.0.0.{host}:{PORT}"
resumes = lambda: c.open("operator", "GET", "/v1/watch?queries=a&after=acked", url=url(other)).status == 200

with Cluster(network("item(id: number)"), "--shards", 1, hosts=3) as c:
    for name in NAMES:
        c.call("operator", "PUT", f"/v1/queries/{name}", ".decl a(id: number) .output a a(id) :- item(id).")
    cursor = c.call("operator", "GET", f"/v1/queries/{NAMES[-1]}/answer")[1]["cursor"]
    time.sleep(3)
    elected = sorted((line, host) for host in (1, 2, 3) for line in c.log(host).splitlines() if 'is elected leader log="registry"' in line)
    leader = elected[-1][1]
    via, other = sorted({1, 2, 3} - {leader})
    server, gateway = c.nodes("log", leader)[0], c.nodes("gateway", via)[0]
    links = subprocess.check_output(["ss", "-Htnp", "dst", f"127.0.0.{leader}:{server['port']}"], text=True).splitlines()
    ports = [re.search(r":(\d+)", line)[1] for line in links if f"pid={gateway['pid']}," in line] or unclear("the gateway has no link to the leader")
    rules = f"tcp sport {{ {','.join(ports)} }} meta length > 3000 numgen inc mod 2 == 1 add @mute {{ tcp sport }}; tcp dport @mute {'accept' if 'control' in sys.argv else 'drop'}"
    resumes() and unclear("a cursor is acknowledged already")
    subprocess.run(["nft", f"table inet t {{ set mute {{ type inet_service; flags dynamic; }}; chain c {{ type filter hook input priority 0; {rules}; }}; }}"], check=True)
    first = ThreadPoolExecutor().submit(c.once, "operator", "POST", "/v1/acks", {"queries": NAMES, "cursor": cursor}, url=url(via))
    wait_for(resumes, 15, 0.02) or unclear("the acknowledgement has not arrived")
    c.call("operator", "DELETE", "/v1/queries/b", url=url(other))
    c.signal(server["name"])
    status, answer = first.result()
    subprocess.run(["nft", "delete table inet t"], check=True)
    if status in (404, 409, 410):
        broken(f"the only acknowledgement got {answer}, and `after=acked` resumes from it")
    holds(f"the acknowledgement got {status}")
