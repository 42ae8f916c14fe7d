"""Bug 211. feeds.md: a Kafka feed "survives a restore of the cluster", and "the brokers have to answer only when it starts". Here they are away
while it notices a restore. With CONTROL=1 the cluster is only restarted."""
from kafkakit import *


class Fickle(Kafka):
    is_away = False

    def answer(self, *request):
        if self.is_away:
            raise ConnectionResetError
        return super().answer(*request)


kafka = Fickle(1)
for id in range(3):
    kafka.append(0, b'{"id":%d}' % id)
kafka.ends[1] = [1]
with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
    feed.await_row(cluster, 0)
    cluster.cli("backup", cluster.folder / "backup", check=True)
    kafka.ends[1] = [2]
    feed.await_row(cluster, 1)
    cluster.stop()
    kafka.is_away = True
    if not os.environ.get("CONTROL"):
        shutil.rmtree(cluster.data())
        subprocess.run([BINARY, "restore", cluster.folder / "backup", "--data", cluster.data()], check=True, capture_output=True)
    cluster.start()
    wait_for(lambda: "cannot reach Kafka" in feed.log() or feed.has_stopped(), 40 if os.environ.get("CONTROL") else 120)
    kafka.is_away, kafka.ends[1] = False, [3]
    wait_for(lambda: len(rows(cluster, "item")) == 3 or feed.has_stopped(), 60)
    holds("it went on") if len(rows(cluster, "item")) == 3 else broken("the feed has stopped: " + feed.log().splitlines()[-1])
