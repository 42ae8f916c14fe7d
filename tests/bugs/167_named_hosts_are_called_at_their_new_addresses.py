"""Three first hosts, given by name, die in turn, and their log servers move to hosts that have joined. They are replaced by empty machines with the
same commands and other addresses, whose names are registered as they start. The cluster is up and can be reached throughout. They must rejoin it.
Needs root, and namespaces of its own."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
RULES = ".decl q(key: number)\n.output q\nq(k) :- item(k)."
FIRST, JOINED = (1, 2, 3), (4, 5, 6)
sh = lambda text: subprocess.run(text, shell=True, check=True)
os.getppid() <= 2 or unclear("run it in namespaces of its own")


class Named(Cluster):
    machines, address = {}, {}

    def machine(self, host, n):
        pid = self.machines[host] = subprocess.Popen(["unshare", "--net", "sleep", "1000"]).pid
        wait_for(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, .01)
        sh(f"ip link add v{n} type veth peer name eth9 netns {pid} && ip link set v{n} master sw0 up && nsenter -t {pid} -n sh -c 'ip link set lo up; ip addr add 10.9.0.{n}/24 dev eth9; ip link set eth9 up'")
        self.address[host] = f"10.9.0.{n}"

    def publish(self):
        with open(self.folder / "hosts", "r+") as file:
            file.write("".join(f"{address:16} h{host}\n" for host, address in self.address.items()))

    def launch(self, host, join=False):
        what = ["--join", ",".join(self.urls())] if join else [self.folder / "network.toml", "--port", self.port, *self.flags, "--hosts", "h1,h2,h3"]
        command = ["nsenter", "-t", self.machines[host], "-n", self.binary, "up", *what, "--host", f"h{host}", "--move-after", "2s", "--data", self.data(host), "--secret-file", self.folder / "secret"]
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen([*map(str, command)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | {"NO_COLOR": "1"})

    def start(self):
        (self.folder / "hosts").touch()
        sh(f"mount --bind {self.folder}/hosts /etc/hosts && ip link add name sw0 type bridge && ip addr add 10.9.0.254/24 dev sw0 && ip link set sw0 up")
        for host in FIRST + JOINED:
            self.machine(host, host)
        self.publish()
        super().start()


def is_settled():
    status, report = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and sum(it["name"].startswith("log-") and it["health"] == "healthy" for it in report["nodes"]) == 3


with Named(FILES, "--shards", 1, "--gateways", 3, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    c.register("t", "q", RULES)
    for host in JOINED:
        c.launch(host, join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in FIRST:
        wait_for(is_settled, 60) or unclear("the log servers do not catch up")
        c.crash(host), shutil.rmtree(c.data(host))
        wait_for(lambda: len(c.nodes("log")) == 3, 60) or unclear("a log server has not moved")
    time.sleep(3)
    for attempt in range(1, 5):
        for host in FIRST:
            c.machine(host, 10 * attempt + host)
        time.sleep(random.random() * 2), c.publish()
        began = time.time()
        for host in FIRST:
            c.launch(host)
        status, answer = c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[1 + attempt]]}}, url=f"http://h1:{PORT}", timeout=2, patience=12)
        print(f"attempt {attempt}: after {time.time() - began:.1f} s the write gets", status, answer, flush=True)
        if status == 200 and answer["position"] == 1:
            wait_for(lambda: "belongs to cluster" in c.log(1), 10)
            print(c.log(1).splitlines()[-1])
            broken("position 1 is acknowledged again, by a second cluster, while the first is up and in reach")
        c.crash(*FIRST), [shutil.rmtree(c.data(host)) for host in FIRST]
    holds("the replacements rejoin")
