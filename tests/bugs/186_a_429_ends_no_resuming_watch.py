"""C3: a watch resumes through failures. Its tenant is within every quota, and one gateway is killed (`requests`), or the network drops its packets for a while (`streams`).
No watch may end. With CONTROL=1 the quotas are the defaults. Run it in the repository's root, in a network namespace of its own."""
from feedkit import *

cutwater = python_client()
files = network("rule(id: number)")
files["network.toml"] += "public = true\n"
files["network.toml"] += "" if os.environ.get("CONTROL") else "[quotas.many]\nrequests = 10\n[quotas.one]\nstreams = 1\n"
ended, seen = {"many": [], "one": []}, {"many": set(), "one": set()}


def watch(client, tenant, number):
    try:
        for event in client.watch("q"):
            seen[tenant].add((number, len(event.changes["q"].insert)))
    except cutwater.Error as error:
        ended[tenant].append(repr(error))


with Cluster(files) as cluster:
    for tenant in ended:
        cluster.register(tenant, "q", ".decl q(id: number) .output q q(id) :- rule(id).")
    proxy = Proxy(PORT + 80, cluster.urls()[1])  # As a NAT, which loses its table.
    command = subprocess.Popen([BINARY, "watch", "q", "--url", proxy.url], env=os.environ | {"CUTWATER_TOKEN": cluster.token("tenant:one")}, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    command.stdout.readline() or unclear(command.stderr.read())
    ports = subprocess.check_output(["ss", "-Htn", "state", "established", f"dport = :{PORT + 80}"], text=True)
    ports = ",".join(line.split()[2].split(":")[1] for line in ports.splitlines())
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop; }} }}".replace("; } }", "; }; }"))
    client = cutwater.Client(cluster.urls(), cluster.token("tenant:many"))
    for number in range(100):
        threading.Thread(target=watch, args=(client, "many", number), daemon=True).start()
        time.sleep(0.15)
    wait_for(lambda: len(seen["many"]) == 100, 20) or unclear(f"they did not all begin: {ended}")
    cluster.signal("gateway-0")
    time.sleep(12)
    said = command.stderr.read().strip() if command.poll() is not None else ""
    print(f"`cutwater watch`, the tenant's only stream, whose connection was cut off: {said or 'it runs'}")
    print(f"of 100 watches of Python, after a gateway was killed, {len(ended['many'])} have ended: {ended['many'][:1]}")
    broken("watches have ended") if said or ended["many"] else holds("all go on")
