# Bug 373: a revision that failed for a tenant was refused only at its timeout

**Who found it.** The simulation, in seed 43 with `--tenants`, once permits had shifted its timing. Seeds 880100038 and 880100174 of `--tenants`, and 880200131 of `--columns`, showed it on ccd38e1d: the only failures of 2,900.

**How it showed.** The new rules ran away for a tenant that the old ones served. The revision neither came into force nor was discarded, and kept out every other.

**The cause.** A staged program may have a gap for any tenant that has lately had one, and [the commit waits](bug-290-a-mended-tenant-waits-again.md) for that to end. Nobody heard that the tenant's trial had failed.

**The fix.** A staged copy reports that. The revision is refused if the programs in force have finished the cut that was tried, and the tenant has not waited for the same views since. Such a trial may take as much work as a load.

**The cost.** A correction of the tenant's rows no longer saves that `apply`: it must be repeated, as for any other tenant.

**The tests.** `test_rules_that_fail_for_a_mended_tenant_are_refused_before_the_timeout` and `test_rules_that_fail_a_mended_tenant_are_discarded_at_once.py`, which were seen to fail before the fix.
