# Leads about feeds and sinks

| lead | outcome |
|---|---|
| The test of the sum of balances failed once, which could be half a transaction. | Its output was not kept. In 60 runs under load no sum was wrong. Two failed at the first check of the sum, by [bug 480](bugs/bug-480-a-slots-snapshot-ends-before-it-begins.md). Six ran out of time together, at a load of over 300, while Postgres was recovering from its crash. |
| The retry of an applied write gets `400` once its relation is removed. | That was part of [bug 296](bugs/bug-296-alone-at-an-old-gateway.md), and `test_a_retry_gets_its_position_though_its_relation_has_been_removed` holds it. |
| A sink without a password tries for ever. | That was [bug 363](bugs/bug-363-sink-without-a-password.md). |
| Thousands of tables exceed `max_locks_per_transaction`. | [They do](sink-staging.md), and the manual says to raise it. An event is one transaction, which must lock each table that it writes, so no sink can avoid that. Nothing takes effect until it fits. |
| A feed trusts a page of the log that a proxy has cut off. | That was [bug 516](bugs/bug-516-a-feed-trusted-a-short-page.md). |
| `eval` may begin a file with U+FEFF. | Only if its first value begins so. Like Soufflé it writes each value's bytes and adds none. `show`, whose output is meant to be read back, refuses such a value. |
