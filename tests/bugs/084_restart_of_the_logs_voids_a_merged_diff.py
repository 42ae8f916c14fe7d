"""interface.md: the id of a merged diff "is good for one retention after it was sent", and promises hold while nodes restart.
A client resumes from an old acknowledged cursor and applies the merged diff. The cluster is restarted, and the client resumes from that id, 10 s after
it was sent; the retention is 20 s. Third argument: `control` for no restart, `leader` for a kill of the log servers one by one, `gateway` for one of the gateways."""
from kit import *

MODE = sys.argv[3] if len(sys.argv) > 3 else "restart"
FILES = {"s.dl": ".decl r(x: number)", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.v]\nfrom = "s.r"\npublic = true\n'}
with Cluster(FILES, "--retention", "20s") as c:
    def write(seconds):
        for _ in range(seconds * 4):
            c.write("s", insert={"r": [[time.time_ns()]]}), time.sleep(0.25)

    c.register("t", "q", ".decl q(x: number) .output q\nq(x) :- v(x).")
    cursor = c.call("tenant:t", "GET", "/v1/queries/q/answer")[1]["cursor"]
    assert c.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})[0] == 204
    write(30)
    response = c.open("tenant:t", "GET", "/v1/watch?queries=q&after=acked")
    _, cursor, document = next(event for event in events(response) if event[0] != "comment")
    sent = time.time()
    assert document["merged"]
    response.close()
    write(2)
    if MODE == "restart":
        c.stop(), c.start()
    for node in c.nodes({"leader": "log", "gateway": "gateway"}.get(MODE, "none")):
        c.signal(node["name"]), time.sleep(2)
    time.sleep(max(0, sent + (14 if MODE == "leader" else 10) - time.time()))
    while (response := c.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}")).status == 503:
        time.sleep(0.2)
    ack = c.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})[0]
    if (age := time.time() - sent) > 19:
        unclear("too slow")
    (holds if (response.status, ack) == (200, 204) else broken)(f"{age:.0f} s after it was sent, a resume answers {response.status} and an acknowledgement {ack}")
