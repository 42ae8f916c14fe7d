# Bug 136: a tenant that registered and deleted queries filled the logs' disks

**Found by.** A developer, while mending other bugs.

**How it showed.** A tenant registered and deleted a large query again and again, within its quotas. The disks fell to their low watermark, and sources' writes were refused.

**The cause.** The quotas bound the texts that a tenant has, and not those that the registry's log keeps for a retention.

**The fix.** The registry's leader tallies the bytes of each tenant's requests, and the tally wanes as the floor rises. A tenant's request is admitted only if that much would fit once more.

**The cost.** Such a tenant gets `503` sooner. A new leader starts its tally afresh, and so lets the tenant take the same share of what is left.

**The test.** `a_tenant_that_registers_and_deletes_in_turn_leaves_room_for_the_sources_and_for_other_tenants`, in `log/tests/logs/admission.rs`.
