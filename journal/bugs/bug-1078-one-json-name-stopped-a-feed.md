# Bug 1078: one JSON name stopped a feed for good

**Found by** an independent test of the clients and connectors.

**How it showed.** A `jsonb` with an object that begins with `$serde_json::private::RawValue` made the Postgres feed exit at every start.

**The cause.** The gateway read a `json` column as a `RawValue`, which refuses that name. So did the Kafka feed.

**The fix.** Both use `api::RawJson`, which asks the parser for the text in the same way, and checks nothing more. `exact_json` carries the name through a `Value`. Escaping a letter of the name was tried first, but the library decodes it.

**The cost.** `RawJson` depends on that private name, which its test pins. In a `suppose` and in a `where`, such a document is still refused.

**The test.** `tests/system/feeds/test_no_json_document_stops_a_feed_for_good.py`.
