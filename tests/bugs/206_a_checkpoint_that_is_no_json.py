"""Python: a `write` whose checkpoint is no string raises `TypeError`, yet stays queued, and no later write of its producer gets past it.
With CONTROL=1 the mistake is in a row. Run it in the repository's root."""
import uuid

from feedkit import *

cutwater, offset = python_client(), uuid.uuid4()
mistake = dict(insert={"rule": [[offset]]}) if os.environ.get("CONTROL") else dict(insert={"rule": [[1]]}, checkpoint=offset)


def outcome(**transaction):
    try:
        return producer.write(**transaction)
    except (cutwater.Error, TypeError) as error:
        return repr(error)


with Cluster(network("rule(id: number)")) as cluster:
    producer = cutwater.Client(cluster.urls(), cluster.token("source:db"), timeout=5).producer("db")
    said = [outcome(**mistake), outcome(insert={"rule": [[2]]}, checkpoint="2"), outcome(insert={"rule": [[3]]})]
    found = settled(cluster, "rule")
    (holds if found == [(2,), (3,)] else broken)(f"the mistaken write and two sound ones: {said}; the rows: {found}")
