"""A mistaken write of the Python client is refused, and holds up no other."""

import uuid

import cutwater
import pytest
from harness import Cluster, network, settled


@pytest.mark.bug(206)
@pytest.mark.parametrize(
    "mistake",
    [{"insert": {"rule": [[1]]}, "checkpoint": uuid.uuid4()}, {"insert": {"rule": [[uuid.uuid4()]]}}],
    ids=["in the checkpoint", "in a row"],
)
def test_a_value_that_is_no_json_holds_up_no_later_write(mistake):
    with (
        Cluster(network("rule(id: number)")) as cluster,
        cutwater.Client(cluster.urls(), cluster.token("source:db")) as client,
    ):
        producer = client.producer("db")
        with pytest.raises((cutwater.Error, TypeError)):
            producer.write(**mistake)
        producer.write(insert={"rule": [[2]]}, checkpoint="2")
        producer.write(insert={"rule": [[3]]})
        assert settled(cluster, "rule") == [(2,), (3,)]
