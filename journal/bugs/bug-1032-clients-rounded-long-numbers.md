# Bug 1032: clients and commands rounded long numbers

**Found by** an independent test of the clients and connectors.

**How it showed.** Python's `source_rows` gave 0.33333333333333333333 as a double, so a delete of the rows that were read deleted nothing. `cutwater test` failed a right case.

**The cause.** Each parser's default. The same held for TypeScript's `sourceRows`, a `meta` in both, Python's `suppose`, the Rust client, `cutwater write` with JSON, rows or `--where`, and a default that the Kafka feed fills in. Go reads no source's rows, and keeps a `meta` as text.

**The fix.** A number stays a double only if that is written as the same number again. Otherwise it is an `int` or a `Decimal` in Python, and a `bigint` or a `LongNumber` in TypeScript, and both write those.
In Rust, `api::exact_json` rewrites such a number to an object with a random name before `serde_json` sees it, and the types of the interface write it back. That library's feature `arbitrary_precision` was not taken, as it changes every crate of a program that links the client. To refuse such numbers would have stopped exports that print 17 digits.

**The cost.** Programs see the new types where they saw a rounded number. `cutwater write` passes over its JSON once more, which has not been timed.

**The test.** `tests/system/clients/test_a_document_keeps_its_digits.py`, and those in `api/src/exact_json.rs`.
