"""A request that is answered `409` has changed nothing, also if its gateway sent it to the log twice.
A leader's reply is lost on its way to a gateway, and the leader dies. Meanwhile a rival has gone on from that write by compare-and-set.
With a third argument, `control`, there is no rival. It needs nft, and a network namespace of its own."""
import re
from concurrent.futures import ThreadPoolExecutor

from feedkit import *

TARGET = "/v1/sources/db/transactions"
url = lambda host: f"http://127.0.0.{host}:{PORT}"
body = lambda seq: {"producer": "p", "seq": seq, "consecutive": True, "insert": {"item": [[seq]]}}


def write(host, seq):
    """With `Origin`, so that no redirect makes a second request."""
    connection = http.client.HTTPConnection(f"127.0.0.{host}", PORT, timeout=20)
    headers = {"Authorization": f"Bearer {c.token('source:db')}", "Content-Type": "application/json", "Origin": "http://page"}
    connection.request("POST", TARGET, json.dumps(body(seq)), headers)
    response = connection.getresponse()
    return response.status, json.loads(response.read())


with Cluster(network("item(id: number)"), "--shards", 1, hosts=3) as c:
    c.write("db"), time.sleep(2)
    elected = sorted((line, host) for host in (1, 2, 3) for line in c.log(host).splitlines() if 'is elected leader log="source-db"' in line)
    leader = elected[-1][1]
    via, other = sorted({1, 2, 3} - {leader})
    wait_for(lambda: write(via, 1)[0] == 200, 30) or unclear("no write is taken")
    server, gateway = c.nodes("log", leader)[0], c.nodes("gateway", via)[0]
    links = subprocess.check_output(["ss", "-Htnp", "dst", f"127.0.0.{leader}:{server['port']}"], text=True).splitlines()
    ports = [re.search(r":(\d+)", line)[1] for line in links if f"pid={gateway['pid']}," in line] or unclear("the gateway has no link to the leader")
    subprocess.run(["nft", f"table inet t {{ chain c {{ type filter hook input priority 0; ip saddr 127.0.0.{leader} tcp dport {{ {','.join(ports)} }} drop; }}; }}"], check=True)
    first = ThreadPoolExecutor().submit(write, via, 2)
    wait_for(lambda: c.once("source:db", "GET", "/v1/sources/db/producers/p", url=url(other))[1].get("seq") == 2, 15, 0.01) or unclear("the write has not arrived")
    "control" in sys.argv or wait_for(lambda: write(other, 3)[0] == 200, 15) or unclear("the rival was refused")
    c.signal(server["name"])
    status, answer = first.result()
    subprocess.run(["nft", "delete table inet t"], check=True)
    if status == 409 and (2,) in settled(c, "item"):
        broken(f"a write's only request got {answer}, and its row is written")
    holds(f"the write got {status}")
