# Bug 1041: small deletes read a large row again and again

**Who found it.** An independent test of tenants' quotas.

**How it showed.** One write of 4 MB deleted a row of 1 MB 350,000 times with a wrong value. All three replicas spent 40 s on it, and again at a restart.

**The cause.** The trial of a write near the quota copied the stored row for each change that named its key, and all rows that the write cleared. Without a trial, each delete still read the row, once the rows outgrew what is prefetched. A small row also shared its block with a large one that followed it.

**The fix.**
- A trial copies each row once, and only those that the write takes away. It ends when they outweigh the write's inserts, as the write then cannot grow its tenant's facts.
- A row of over 4 KiB that a delete has missed is kept with a digest in place of each long value. Later deletes, also of later writes, are compared with that.
- Such a row has a block of its own, and a block of over 32 KiB is not prefetched. Until that, the write still took 7 s, as each change tried to prefetch a block that was not cached.

None of this changes a result, so replicas need not agree on it, and earlier entries keep their effect. A meter that refuses would have needed both, and would have refused harmless writes.

**The cost.** Up to 32 MiB for each source in which deletes miss large rows.

**The test.** `test_one_write_of_a_tenant_stops_no_source.py`. `machine/tenants/tests.rs` counts the bytes that are read, and compares random batches with a plain map.
