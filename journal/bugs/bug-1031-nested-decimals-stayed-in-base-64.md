# Bug 1031: decimals within arrays and structs stayed in base 64

**Found by** an independent test of the clients and connectors.

**How it showed.** A `numeric[]` from Debezium arrived as `["A9Q=","1264"]`, of which a rule read the second as 1264.00.

**The cause.** The feed looked only at the schema of the field itself.

**The fix.** It follows the schema through arrays, structs and both forms of maps, and puts each decimal's digits in its place. All other bytes stay, so a `symbol` without decimals is as before.

**The cost.** Rows that have such values keep their base 64 until a `--resnapshot`.

**The test.** `tests/system/feeds/test_a_decimal_within_a_document_is_not_left_in_base_64.py`.
