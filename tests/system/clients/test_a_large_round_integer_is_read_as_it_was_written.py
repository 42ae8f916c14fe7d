"""An integer such as 10^23 in a `json` column is read back as it was written, and can be written again.

A client writes a document with the amount 10^23, as an `int` or a `bigint`. In the control it is 10^23 + 1. It reads
the source's rows, compares the amount, and deletes the rows just as they were read.
"""

import cutwater
import pytest
from harness import Cluster, network, node, settled

SCRIPT = """
const client = new cutwater.Client([process.argv[2]], process.argv[3]);
const [producer, amount] = [client.producer("db"), BigInt(process.argv[4])];
await producer.write({ insert: { grant: [["ann", { amount }]] } });
const { rows } = await client.sourceRows("db", "grant");
console.log(JSON.stringify(await producer.write({ delete: { grant: rows } }).catch(String)));
process.exit(0);
"""


@pytest.mark.bug(1172)
@pytest.mark.parametrize("way", ["python", "typescript"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_large_round_integer_is_read_as_it_was_written(trigger, way):
    amount = 10**23 + (not trigger)
    with Cluster(network("grant(user: symbol, terms: json)", unkeyed=["grant"])) as cluster:
        if way == "python":
            client = cutwater.Client(cluster.urls(), token=cluster.token("source:db"))
            client.producer("db").write(insert={"grant": [["ann", {"amount": amount}]]})
            [(_, terms)] = client.source_rows("db", "grant").rows
            assert terms["amount"] == amount, f"{amount} is read as {int(terms['amount'])}"
        else:
            said = node(SCRIPT, cluster.urls()[0], cluster.token("source:db"), amount)
            assert settled(cluster, "grant") == [], f"the row that was read cannot be deleted: {said}"
