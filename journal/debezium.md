# Debezium's and Kafka Connect's records

**The problem.** Most JSON topics that mirror a table are written by Kafka Connect. The feed looked for columns at the top of the value, found none, and advised `--null`.
With that flag every row was made of stand-ins, a delete event inserted a row, and nothing warned. A decimal stopped the feed, and so did a cluster's access lists.

## Telling the form

| option | why not, or why |
|---|---|
| A flag, `--format debezium` | Whoever does not know of it still gets rows of nulls, so a detector is needed anyway. |
| By the topic's first record | A topic changes its form when somebody turns schemas off, or adds the flattening transformation. |
| **By each record's shape** | Chosen. It needs no state. |

Kafka Connect's wrapper has exactly the fields `schema` and `payload`. Debezium's envelope has an `op`, and an object in `before`, `after` or `source`. The trap is an audit table with such columns:
a value that has any fed column beside the envelope's own fields is therefore a plain row (bug 428 has narrowed that). To ask whether the *relation* has a column `op` or `source` would be wrong, as mirrored tables have those too.

Other envelopes (Maxwell, Canal, CloudEvents) are not read. One rule keeps them from passing for nulls: a value with none of the columns at its top, but some one level down or in another letter case, does not fit.

## What cannot be followed, and is refused

- **A truncate in a topic of several partitions.** It goes to one partition, so the feed cannot tell which rows of the others came before it. To order by `source.lsn` would take a position for each row, and differs by connector.
- **`__debezium_unavailable_value`.** The earlier record, which had the value, may have been compacted away, so the rows would depend on when the feed read.
- **Updates and deletes without a key.** Two equal rows of the table are one of the relation, and a delete would remove both.

A decimal without a schema is base 64 that nothing marks. It fails in a `number`, but a `symbol` takes it as the string that it is. The manual names the connector's setting.

## Numbers

A value is no longer parsed into a float. Its JSON text goes to the column, so `12.50` stays that, as it does from Postgres.

## `--null`

A feed that was started again with another value for null mixed the two. The checkpoint now has a checksum for each column that has had one. A *new* `--null` changes no earlier row,
and must cost no snapshot: it is how a feed gets past its first null, and a snapshot would lose what has expired.

## Access lists, and a broker that is lost during a login

librdkafka assigns partitions only with a `group.id`, and looks that group up. A refusal loses nothing, so it is ignored. Its older consumer needs no group, but the crate `rdkafka` does not offer it.
The library reports a broker that goes away during SASL or TLS as a failed login or handshake. To tell those apart would take its message's text, so both are waited out once the feed has started.

**No Apache Kafka and no Debezium were run.** The records in the tests are written after Debezium's documented forms as we know them.
