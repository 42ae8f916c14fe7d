"""What the reproductions for the Kafka feed share: two brokers that speak just enough of Kafka's protocol, each with a view of its own.

They need a build with `--features kafka`.
"""
import struct

from feedkit import *

FETCH, LIST_OFFSETS, METADATA, FIND_COORDINATOR, API_VERSIONS = 1, 2, 3, 10, 18
VERSIONS = {0: (3, 3), FETCH: (4, 11), LIST_OFFSETS: (2, 2), METADATA: (10, 10), FIND_COORDINATOR: (0, 0), API_VERSIONS: (0, 3)}
NOT_LEADER, TRANSACTIONAL, CONTROL_BATCH = 6, 0x10, 0x20
FILES = network("item(id: number)", unkeyed=["item"])
pack = lambda layout, *values: struct.pack(">" + layout, *values)
string = lambda text: pack("h", len(text)) + text
compact = lambda text: bytes([len(text) + 1]) + text
varied = lambda data: b"\1" if data is None else bytes([2 * len(data)]) + data


def crc32c(data, crc=0xFFFFFFFF):
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


class Kafka:
    """The topic `item`. Broker N is in the rack `zone-N`, and listens on PORT + 80 + N. Each has a replica of every partition.

    By broker, `leaders` has whom it takes for each partition's leader, with the epoch, and `ends` the high watermarks that it knows.
    """

    def __init__(self, *leaders):
        self.logs = [[] for _ in leaders]
        self.leaders = {broker: [(leader, 0) for leader in leaders] for broker in (1, 2)}
        self.ends = {broker: [0] * len(leaders) for broker in (1, 2)}
        self.listed = {1: (1, 2), 2: (1, 2)}
        for broker in (1, 2):
            threading.Thread(target=self.accept, args=(socket.create_server(("127.0.0.1", PORT + 80 + broker)), broker), daemon=True).start()

    def append(self, partition, value, key=None, attributes=0):
        """One record, in a batch of its own. No consumer sees it before it is below a high watermark."""
        producer = (7, 0, 0) if attributes else (-1, -1, -1)
        checked = pack("hiqqqhii", attributes, 0, 1, 1, *producer, 1) + varied(b"\0\0\0" + varied(key) + varied(value) + b"\0")
        self.logs[partition].append(pack("qiibI", len(self.logs[partition]), len(checked) + 9, 0, 2, crc32c(checked)) + checked)

    def transact(self, *ids):
        """A committed transaction with a record in each partition."""
        for partition, id in enumerate(ids):
            self.append(partition, b'{"id":%d}' % id, attributes=TRANSACTIONAL)
            self.append(partition, pack("hi", 0, 0), pack("hh", 0, 1), TRANSACTIONAL | CONTROL_BATCH)

    def accept(self, listener, broker):
        while True:
            threading.Thread(target=self.serve, args=(listener.accept()[0], broker), daemon=True).start()

    def serve(self, connection, broker):
        with contextlib.suppress(OSError), connection, connection.makefile("rb") as file:
            while size := file.read(4):
                request = file.read(int.from_bytes(size, "big"))
                kind, _, number, name = struct.unpack_from(">hhih", request)
                answer = pack("i", number) + self.answer(broker, kind, request[10 + name:])
                connection.sendall(pack("i", len(answer)) + answer)

    def answer(self, broker, kind, body):
        if kind == API_VERSIONS:
            return pack("hb", 0, len(VERSIONS) + 1) + b"".join(pack("hhhb", key, *span, 0) for key, span in VERSIONS.items()) + pack("ib", 0, 0)
        if kind == FIND_COORDINATOR:
            return pack("hi", 0, 1) + string(b"127.0.0.1") + pack("i", PORT + 81)
        if kind == METADATA:
            return self.metadata(broker)
        layout, at = ">iq" if kind == LIST_OFFSETS else ">iiqqi", body.index(b"item") + 8
        (count,) = struct.unpack_from(">i", body, at - 4)
        asked = list(struct.iter_unpack(layout, body[at:at + count * struct.calcsize(layout)]))
        topic = pack("i", 1) + string(b"item") + pack("i", count)
        if kind == LIST_OFFSETS:
            error = lambda number: NOT_LEADER * (self.leaders[broker][number][0] != broker)
            return pack("i", 0) + topic + b"".join(pack("ihqq", number, error(number), -1, self.ends[broker][number] * (time == -1)) for number, time in asked)
        # The leader sends a consumer to the replica in its rack.
        elsewhere = 2 if broker == 1 and body.endswith(b"zone-2") else -1
        wait_for(lambda: elsewhere > 0 or any(self.ends[broker][it[0]] > it[2] for it in asked), struct.unpack_from(">i", body, 4)[0] / 1000, 0.01)
        answer = pack("ihi", 0, 0, 0) + topic
        for number, _, offset, *_ in asked:
            end = self.ends[broker][number]
            error = NOT_LEADER * (self.leaders[broker][number][0] != broker and not body.endswith(b"zone-2"))
            records = b"".join(self.logs[number][offset:end]) if elsewhere < 0 and not error else b""
            answer += pack("ihqqqiii", number, error, end, end, 0, 0, elsewhere, len(records)) + records
        return answer

    def metadata(self, broker):
        listed, leaders = self.listed[broker], self.leaders[broker]
        brokers = b"".join(pack("i", it) + compact(b"127.0.0.1") + pack("i", PORT + 80 + it) + compact(b"zone-%d" % it) + b"\0" for it in listed)
        partitions = b"".join(pack("hiii", 0, number, *leader) + 2 * pack("bii", 3, 1, 2) + b"\1\0" for number, leader in enumerate(leaders))
        topic = pack("h", 0) + compact(b"item") + b"0123456789abcdef" + pack("bb", 0, len(leaders) + 1) + partitions + pack("ib", 0, 0)
        return pack("bib", 0, 0, len(listed) + 1) + brokers + compact(b"cluster") + pack("ib", 1, 2) + topic + pack("ib", 0, 0)


class KafkaFeed(Feed):
    """`cutwater feed kafka db`, with these properties."""

    def __init__(self, cluster, properties="", *flags):
        cluster.define({"kafka.properties": properties})
        self.errors = tempfile.TemporaryFile("a+")
        command = [cluster.binary, "feed", "kafka", "db", "--brokers", f"127.0.0.1:{PORT + 81}", "--config", cluster.folder / "kafka.properties", "--log", "info", *flags]
        self.process = subprocess.Popen(command, env=access(cluster), stderr=self.errors)

    def await_row(self, cluster, id):
        wait_for(lambda: (id,) in rows(cluster, "item") or self.has_stopped(), 60)
        if (id,) not in rows(cluster, "item"):
            unclear(f"the row {id} has not come: " + self.log()[-1500:])


def offsets(cluster):
    """Those of the feed's checkpoint."""
    return json.loads(cluster.call("operator", "GET", "/v1/sources/db/producers/feed")[1]["checkpoint"])["topics"]["item"]["offsets"]
