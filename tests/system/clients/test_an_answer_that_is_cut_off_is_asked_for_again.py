"""Behind a proxy of HTTP/1.0, only its JSON shows that an answer was cut off. tests/clients has the same for `read`."""

import pytest
from cutwater import Client
from harness import Cluster, node
from harness.faulty_proxy import FaultyProxy, shorten
from harness.subscription_command import FILES

NODE = """
const client = new cutwater.Client(...process.argv.slice(2));
console.log(JSON.stringify((await client.answer("q")).rows));
await client.close();
"""


@pytest.mark.bug(502)
def test_an_answer_that_is_cut_off_is_asked_for_again():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.write("s", insert={"e": [[7]]})
        proxy, token = FaultyProxy(cluster), cluster.token("tenant:t")
        for ending, read, expected in [
            ("/answer", lambda: Client(proxy.url, token).answer("q").rows, {(7,)}),
            ("/answer", lambda: node(NODE, proxy.url, token), [[7]]),
            ("/relations/s/e", lambda: cluster.cli("show", "s.e", "--url", proxy.url).stdout, "7\n"),
        ]:
            proxy.next[ending] = [shorten("none"), shorten("chunks"), shorten("length")]
            assert read() == expected and not proxy.next[ending]
