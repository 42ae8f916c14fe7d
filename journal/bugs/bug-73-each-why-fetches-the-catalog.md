# Bug 73: each `why` had the registry's leader send the whole catalog

**Found by.** The review of 0.2.0.

**How it showed.** A tenant sent 1,500 `why`s at once, within its quotas. A log server grew by hundreds of megabytes, and another tenant's writes waited.

**Cause.** The gateway wanted only the catalog's version, and asked before the examiner's limits applied. The leader did not bound those replies.

**Fix.** The gateway queues questions before it asks anything: one of a tenant is under way and 64 wait, and more get `429`. One whose client hangs up keeps
its turn until the log has answered. A new request asks for the version alone, and the leader bounds its unsent catalogs and lookups like its pages.

Two costs nearby were bounded only by the tenant's rate, and so grew with time. Bodies that are unfinished, or wait to be compiled, now take room from
8 MiB of their tenant's. The errors of a query are rendered where it is compiled, and not on the thread that serves others.

**Cost.** A new message in format 7; in format 6 the catalog still comes, for one question of a tenant at a time. A gateway has 16 tenants' questions under way at most.

**Tests.** `a_tenants_questions_are_limited_before_any_log_is_asked` in `gateway/tests/gateway/role.rs`, and `only_so_much_of_a_tenants_bodies…` in `gateway/src/http/limits/body.rs`.
