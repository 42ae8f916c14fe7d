"""A `write --replace` that a stock nginx refuses for one row leaves its source free.

Nginx with nothing but `proxy_pass` takes bodies of 1 MiB. An account of 1.5 MB is replaced through it. Its last row
has 700 kB of JSON text in a `symbol`, which is over 1 MiB once its quotes are escaped. With the trigger, another row
has 750 kB of plain text, and in the control 650 kB. Then somebody else deletes a permission.
"""

import pytest
from harness import Cluster
from harness.proxy import nginx

FILES = {
    "s.dl": ".decl grant(account: symbol, who: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.grant.from = "s.grant"',
}


@pytest.mark.bug(1171)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_replacement_with_an_escaped_row_leaves_its_source_free(trigger):
    with Cluster(FILES) as cluster, nginx(cluster) as proxy:
        cluster.write("s", insert={"grant": [["small", "ann"]]})
        rules = '.decl q(who: symbol) .output q q(who) :- grant("small", who).'
        cluster.ok("operator", "PUT", "/v1/queries/q", rules)
        plain, escaped = "x" * (750_000 if trigger else 650_000), "[" + '"a",' * 175_000 + '"a"]'
        cluster.define({"grant.facts": f"big\t{plain}\nbig\t{escaped}\n"})
        replace = ["write", "s", "--file", cluster.folder / "grant.facts", "--replace", "--where", "account=big"]
        said = [cluster.cli(*replace, "--url", proxy).stderr[-400:] for _ in range(2)]
        assert cluster.cli("write", "s", "-d", "grant(small, ann)").returncode == 0
        status, answer = cluster.call("operator", "GET", "/v1/queries/q/answer", patience=10)
        assert status == 200 and answer["rows"] == [], f"a deleted permission stays: {said[-1]}"
