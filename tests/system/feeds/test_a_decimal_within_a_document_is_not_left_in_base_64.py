"""With schemas, the Kafka feed decodes a decimal within an array, a map or a struct."""

import base64
import json

import pytest
from harness import Cluster, network, rows, wait_for
from harness.kafka import Kafka, KafkaFeed

CENTS = [980, -2658632]
DECIMAL = {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}


def encoded(cents):
    return base64.b64encode(cents.to_bytes(cents.bit_length() // 8 + 1, "big", signed=True)).decode()


NET, CREDIT = map(encoded, CENTS)
VARIABLE = {"type": "struct", "name": "io.debezium.data.VariableScaleDecimal"}
TEXT = {"type": "string"}
CASES = [
    (DECIMAL, NET, "9.80"),
    ({"type": "array", "items": DECIMAL}, [NET, None, CREDIT], "[9.80, null, -26586.32]"),
    ({"type": "array", "items": DECIMAL}, [9.85], "[9.85]"),
    ({"type": "array", "items": {"type": "array", "items": VARIABLE}}, [[{"scale": 1, "value": NET}]], "[[98.0]]"),
    (
        {"type": "struct", "fields": [DECIMAL | {"field": "z"}, TEXT | {"field": "m"}, DECIMAL | {"field": "a"}]},
        {"z": NET, "m": NET, "a": CREDIT},
        '{"z": 9.80, "m": "A9Q=", "a": -26586.32}',
    ),
    ({"type": "map", "keys": TEXT, "values": DECIMAL}, {NET: CREDIT}, '{"A9Q=": -26586.32}'),
    ({"type": "map", "keys": DECIMAL, "values": TEXT}, [[NET, CREDIT]], '[[9.80, "1264"]]'),
]


@pytest.mark.kafka
@pytest.mark.bug(1031)
def test_a_decimal_within_a_document_is_not_left_in_base_64():
    kafka = Kafka(1)
    for id, (schema, value, _) in enumerate(CASES):
        fields = [{"type": "int32", "field": "id"}, schema | {"field": "doc"}, schema | {"field": "text"}]
        kafka.send(
            None, {"schema": {"type": "struct", "fields": fields}, "payload": dict(id=id, doc=value, text=value)}
        )
    with Cluster(network("item(id: number, doc: json, text: symbol)")) as cluster, KafkaFeed(cluster) as feed:
        assert wait_for(lambda: rows(cluster, "item")), feed.log()
        found = [(json.loads(doc), text) for _, doc, text in rows(cluster, "item")]
        assert found == [(json.loads(text), text) for *_, text in CASES]
