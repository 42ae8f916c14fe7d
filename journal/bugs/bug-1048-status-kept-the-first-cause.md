# Bug 1048: `status` kept the first cause of a tenant's wait

**Found by** an independent test of programs.

**How it showed.** A tenant was set aside as slow, and its trial then outgrew `memory`. It waited for ever, while `status` said that it would return.

**The cause.** `status` had only what the cut log records as a gap begins. A trial that failed was told to nobody.

**The fix.** A copy reports why each tenant's latest trial has failed, and logs that. `status` gives the latest cause, with the cut and the time at which the wait began. Nothing is decided by it, so it is not in the cut log.

**The cost.** A report has an entry for each such tenant. After a restart of all copies, `status` has the first cause until a trial has failed again.

**The test.** `tests/system/programs/test_status_says_that_a_slow_tenant_has_outgrown_the_memory.py`.
