# Bug 1440: an arena took a gigabyte of the `ulimit`

**Found by** an attempt to break the fix of [bug 1330](bug-1330-a-long-text-in-many-rows-killed-a-shard.md), with a tenant just within its limit.

**How it showed.** Under `ulimit -d` of 2 GiB, both evaluators aborted for 530 rows of 1 MB. Under 1 GiB they served half as many. An idle one had 1 GiB mapped, and 37 MiB resident.

**The cause.** A node told the allocator to reserve sparingly only when it started its role. By then the first block had reserved an arena of a GiB, if the limit had room for that. And from then on no block of over 1 MiB goes into an arena.

**The fix.** The first allocation looks at the `ulimit`. So this now holds for every command, and not only for nodes.

**The test.** `test_an_evaluator_has_room_for_the_most_that_a_tenant_may_have` in `tests/system/memory/test_a_tenants_long_text_in_many_rows_kills_no_evaluator.py`.
