"""Bug 217. With --skip-bad-rows, a record that does not fit deletes the row that it would have replaced, also if its key is only in its value."""
from kafkakit import *

kafka = Kafka(1)
for value in b'{"id":1,"port":22}', b'{"id":2,"port":22}', b'{"id":1,"port":"x"}', b'{"port":"x"}', b"junk", b'{"id":3,"port":22}':
    kafka.append(0, value)
kafka.ends[1] = [6]
with Cluster(network("item(id: number, port: number)")) as cluster, KafkaFeed(cluster, "", "--skip-bad-rows") as feed:
    found = wait_for(lambda: rows(cluster, "item"), 60) or unclear("no row has come: " + feed.log()[-1500:])
    (holds if found == [(2, 22), (3, 22)] else broken)(f"the rows are {found}")
