# Bug 1001: a forgotten producer passed for a new one

**Who found it.** An independent test of tenants' writes.

**How it showed.** A tenant's write lost its answer, and the tenant wrote under 1,030 other names before the retry came. A producer's first write was then logged twice. A later one was reported as refused, though it was in the log. The producer's checkpoint read as none.

**The cause.** A source kept 1,024 producers of each tenant, and nothing told a forgotten one from one that had never written.

**The fix.** Only [temporary producers](../temporary-producers.md) are forgotten, and such a name then gets `410 producer_forgotten`, when it writes and when it is read. All others are kept, up to a quota.
The four clients and `cutwater write` make up temporary names. With an attempt in doubt they answer that refusal with `InDoubt`, and otherwise go on under a new name.
This also closes a way to write to a removed relation: a gateway lets a used `seq` through as a retry, and the log took it for new if it had forgotten the producer in between.
The source's own producers could be forgotten only through [bug 1008](bug-1008-a-producer-was-known-by-a-weak-hash.md).

**The cost.** A tenant that makes over 100,000 lasting producers gets `429`, as does one that makes as many temporary ones in a minute. Its producers may take two rooms of 6.4 MB by that count, or twice that once their checkpoints have grown. Entries and snapshots have new fields.

**The test.** `test_a_tenants_retried_write_is_applied_once.py`, `tests/clients/test_forgotten_producers.py` and `machine/producers/tests.rs`.
