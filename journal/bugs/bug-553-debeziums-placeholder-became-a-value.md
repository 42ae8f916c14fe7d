# Bug 553: Debezium's placeholder became a value

**How it showed.** An update left a large `integer[]` alone. The source's column became `[95, 95, 100, …]`, with a diff to match.

**The cause.** Postgres does not log such a value, and Debezium writes a placeholder that fits the column's type. The feed knew only its text and its base 64.

**The forms,** from reading Debezium's converters for Postgres, MySQL, SQL Server and Oracle. No Debezium was run.

| column | form | known before |
|---|---|---|
| text, JSON, XML; Postgres's `bytea` in the modes `hex`, `base64` and `base64-url-safe` | the text | yes |
| `bytea` as bytes; the other databases' blobs as bytes or in either base 64 | base 64, which is the same in both alphabets | yes |
| the other databases' blobs in the mode `hex` | hexadecimal | no |
| `text[]`, `varchar[]`, `char[]`, `json[]`, `jsonb[]`, `bytea[]` | an array of the text, or of its base 64 | only without spaces |
| `integer[]`, `bigint[]`, `date[]` | an array of its 28 bytes | no |
| `uuid[]` | an array of the UUID of version 3 that its bytes name | no |
| `hstore` | a map from the text to itself, as an object or as JSON in a string | only without spaces |

**The fix.** A short value is parsed and compared with each form, and so is a key of plain text. The feed stops there, and names the remedy.
It used to match a prefix, which also refused a real text that began with the placeholder. Now only the whole value counts.

**Not taken.** Keeping the row's earlier value: the record that had it may have been compacted away ([debezium.md](../debezium.md)).
A flag for a placeholder of the operator's choice: whoever does not know of the flag is no safer, so the manual says to keep the default.

**What no reader can see.** For other types, such as `numeric[]` and `geometry`, Debezium fails to convert its own placeholder, and by default writes null. That stops the feed unless `--null` covers the column. The manual names the connector's setting that makes it fail instead.

**The tests.** `no_form_of_debeziums_placeholder_is_a_value` in `kafka/topic/tests.rs`, and `tests/system/feeds/test_debeziums_placeholder_is_no_value.py`.
