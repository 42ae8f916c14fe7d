"""Two stand-ins for Kafka brokers, which speak just enough of the protocol, and a feed that reads them."""

import contextlib
import json
import socket
import struct
import threading
from typing import Any

from .cluster import PORT, Cluster
from .postgres import Feed
from .waiting import wait_for

FETCH, LIST_OFFSETS, METADATA, FIND_COORDINATOR, SASL_HANDSHAKE, API_VERSIONS, SASL_LOGIN = 1, 2, 3, 10, 17, 18, 36
VERSIONS = {
    0: (3, 3),
    FETCH: (4, 11),
    LIST_OFFSETS: (2, 2),
    METADATA: (10, 10),
    FIND_COORDINATOR: (0, 0),
    SASL_HANDSHAKE: (0, 1),
    API_VERSIONS: (0, 3),
    SASL_LOGIN: (0, 0),
}
NOT_LEADER, TRANSACTIONAL, CONTROL_BATCH = 6, 0x10, 0x20
BROKERS = (1, 2)


def pack(layout: str, *values: int) -> bytes:
    return struct.pack(">" + layout, *values)


def _string(text: bytes) -> bytes:
    return pack("h", len(text)) + text


def _compact(text: bytes) -> bytes:
    return bytes([len(text) + 1]) + text


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _sized(data: bytes | None) -> bytes:
    return b"\1" if data is None else _varint(2 * len(data)) + data


def _crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


CRC_TABLE = [_crc_of_byte(byte) for byte in range(256)]


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


class Kafka:
    """The topic `item`. Broker N is in the rack `zone-N`, listens on PORT + 80 + N, and has every partition.

    By broker, `leaders` has whom it takes for each partition's leader, with the epoch; `ends` the high watermarks
    that it knows; and `listed` the brokers that it names. Those in `away` close a connection at any request.
    Each partition says that it begins at `start`.
    """

    def __init__(self, *leaders: int) -> None:
        self.logs: list[list[bytes]] = [[] for _ in leaders]
        self.leaders = {broker: [(leader, 0) for leader in leaders] for broker in BROKERS}
        self.ends = {broker: [0] * len(leaders) for broker in BROKERS}
        self.listed: dict[int, tuple[int, ...]] = dict.fromkeys(BROKERS, BROKERS)
        self.away: set[int] = set()
        self.group_error = 0
        self.start = 0
        for broker in BROKERS:
            listener = socket.create_server(("127.0.0.1", PORT + 80 + broker))
            threading.Thread(target=self._accept, args=(listener, broker), daemon=True).start()

    def append(self, key: Any, value: Any, partition: int = 0, attributes: int = 0, producer: int = 7) -> None:
        """One record, which shows once it is below an end. All but bytes and None is written as JSON."""
        key, value = (it if it is None or isinstance(it, bytes) else json.dumps(it).encode() for it in (key, value))
        identity = (producer, 0, 0) if attributes else (-1, -1, -1)
        record = _sized(b"\0\0\0" + _sized(key) + _sized(value) + b"\0")
        checked = pack("hiqqqhii", attributes, 0, 1, 1, *identity, 1) + record
        log = self.logs[partition]
        log.append(pack("qiibI", len(log), len(checked) + 9, 0, 2, crc32c(checked)) + checked)

    def send(self, key: Any, value: Any, partition: int = 0) -> None:
        """One that all brokers know to be committed."""
        self.append(key, value, partition)
        self.publish()

    def publish(self) -> None:
        """Lets all brokers know that all is committed."""
        self.ends = {broker: [len(log) for log in self.logs] for broker in BROKERS}

    def transact(self, *ids: int) -> None:
        """A committed transaction with a record in each partition."""
        for partition, id in enumerate(ids):
            self.append(None, {"id": id}, partition, TRANSACTIONAL)
            self.commit(partition)

    def commit(self, partition: int = 0, producer: int = 7) -> None:
        """Appends the marker that ends a producer's transaction."""
        self.append(pack("hh", 0, 1), pack("hi", 0, 0), partition, TRANSACTIONAL | CONTROL_BATCH, producer)

    def _accept(self, listener: socket.socket, broker: int) -> None:
        while True:
            threading.Thread(target=self._serve, args=(listener.accept()[0], broker), daemon=True).start()

    def _serve(self, connection: socket.socket, broker: int) -> None:
        with contextlib.suppress(OSError), connection, connection.makefile("rb") as file:
            while (size := file.read(4)) and broker not in self.away:
                request = file.read(int.from_bytes(size, "big"))
                kind, _, number, name = struct.unpack_from(">hhih", request)
                answer = pack("i", number) + self.answer(broker, kind, request[10 + name :])
                connection.sendall(pack("i", len(answer)) + answer)

    def answer(self, broker: int, kind: int, body: bytes) -> bytes:
        if kind == API_VERSIONS and not body:
            return pack("hi", 0, len(VERSIONS)) + b"".join(pack("hhh", key, *span) for key, span in VERSIONS.items())
        if kind == API_VERSIONS:
            spans = b"".join(pack("hhhb", key, *span, 0) for key, span in VERSIONS.items())
            return pack("hb", 0, len(VERSIONS) + 1) + spans + pack("ib", 0, 0)
        if kind == SASL_HANDSHAKE:
            return pack("hi", 0, 1) + _string(b"PLAIN")
        if kind == SASL_LOGIN:
            return pack("hhi", 0, -1, 0)
        if kind == FIND_COORDINATOR:
            return pack("hi", self.group_error, 1) + _string(b"127.0.0.1") + pack("i", PORT + 81)
        if kind == METADATA:
            return self.metadata(broker)
        layout, at = ">iq" if kind == LIST_OFFSETS else ">iiqqi", body.index(b"item") + 8
        (count,) = struct.unpack_from(">i", body, at - 4)
        asked = list(struct.iter_unpack(layout, body[at : at + count * struct.calcsize(layout)]))
        topic = pack("i", 1) + _string(b"item") + pack("i", count)
        if kind == FETCH:
            return pack("ihi", 0, 0, 0) + topic + self._fetch(broker, body, asked)
        for number, time in asked:
            error = NOT_LEADER * (self.leaders[broker][number][0] != broker)
            topic += pack("ihqq", number, error, -1, self.ends[broker][number] if time == -1 else self.start)
        return pack("i", 0) + topic

    def _fetch(self, broker: int, body: bytes, asked: list[tuple[int, ...]]) -> bytes:
        # The leader sends a consumer to the replica in its rack.
        elsewhere = 2 if broker == 1 and body.endswith(b"zone-2") else -1
        seconds = struct.unpack_from(">i", body, 4)[0] / 1000
        wait_for(lambda: elsewhere > 0 or any(self.ends[broker][it[0]] > it[2] for it in asked), seconds, 0.01)
        answer = b""
        for number, _, offset, *_ in asked:
            end = self.ends[broker][number]
            error = NOT_LEADER * (self.leaders[broker][number][0] != broker and not body.endswith(b"zone-2"))
            records = b"".join(self.logs[number][offset:end]) if elsewhere < 0 and not error else b""
            answer += pack("ihqqqiii", number, error, end, end, 0, 0, elsewhere, len(records)) + records
        return answer

    def metadata(self, broker: int) -> bytes:
        listed, leaders = self.listed[broker], self.leaders[broker]
        answer = pack("bib", 0, 0, len(listed) + 1)
        for it in listed:
            answer += pack("i", it) + _compact(b"127.0.0.1") + pack("i", PORT + 80 + it)
            answer += _compact(b"zone-%d" % it) + b"\0"
        answer += _compact(b"cluster") + pack("ibh", 1, 2, 0) + _compact(b"item") + b"0123456789abcdef"
        answer += pack("bb", 0, len(leaders) + 1)
        for number, leader in enumerate(leaders):
            answer += pack("hiii", 0, number, *leader) + 2 * pack("bii", 3, 1, 2) + b"\1\0"
        return answer + 2 * pack("ib", 0, 0)


def is_for_headers(fetch: bytes) -> bool:
    """Whether the body of a fetch asks for uncommitted records too, as only the feed's own connection does."""
    return fetch[16] == 0


class KafkaFeed(Feed):
    """`cutwater feed kafka db`, with these properties of librdkafka."""

    def __init__(self, cluster: Cluster, *flags: str, properties: str = "") -> None:
        cluster.define({"kafka.properties": properties})
        brokers, config = f"127.0.0.1:{PORT + 81}", str(cluster.folder / "kafka.properties")
        self.launch(cluster, ["kafka", "db", "--brokers", brokers, "--config", config, *flags], {})


def offsets(cluster: Cluster) -> list[int]:
    """Those of the feed's checkpoint."""
    checkpoint = json.loads(cluster.ok("operator", "GET", "/v1/sources/db/producers/feed")["checkpoint"])
    return list(checkpoint["topics"]["item"]["offsets"])
