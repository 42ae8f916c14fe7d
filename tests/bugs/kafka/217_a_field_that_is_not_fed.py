"""Bug 217, again. A skipped record without a key must not leave the earlier row in place, also if what does not fit is a field that no column has:
half of an emoji, as JavaScript writes a string that was cut short, or a huge number. With CONTROL=1 a column is at fault."""
from kafkakit import *

kafka = Kafka(1)
bad = (b'"port":"x"',) * 2 if os.environ.get("CONTROL") else (rb'"port":0,"note":"\ud83d"', b'"port":0,"size":1e999')
for value in b'{"id":1,"port":22}', b'{"id":2,"port":22}', b'{"id":1,%b}' % bad[0], b'{"id":2,%b}' % bad[1], b'{"id":3,"port":22}':
    kafka.append(0, value)
kafka.ends[1] = [5]
with Cluster(network("item(id: number, port: number)")) as cluster, KafkaFeed(cluster, "", "--skip-bad-rows") as feed:
    found = wait_for(lambda: rows(cluster, "item"), 60) or unclear("no row has come: " + feed.log()[-1500:])
    (broken if {(1, 22), (2, 22)} & set(found) else holds)(f"the rows are {found}")
