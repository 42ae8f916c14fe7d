"""Bug 182. The Python client must keep no input alive. Here each is a `map` of a bound method, which the job that has it stores, and so part of a cycle.
Some may be remembered, but not all. With CONTROL=1 it is a generator. Run it in the repository's root."""
import gc

from feedkit import *


class Job:
    def __init__(self, id):
        self.rows = (self.convert(it) for it in [id]) if os.environ.get("CONTROL") else map(self.convert, [id])

    def convert(self, id):
        return [id]


cutwater = python_client()
with Cluster(network("rule(id: number)")) as cluster:
    with cutwater.Client(cluster.urls(), cluster.token("source:db")).producer("db") as producer:
        for id in range(40_000):
            producer.send(insert={"rule": Job(id).rows})
    gc.collect()
    alive = sum(type(it) is Job for it in gc.get_objects())
    (broken if alive > 20_000 else holds)(f"{alive} of 40,000 finished jobs are kept alive")
