# Bug 62: a low `[quotas.default]` locked the operator out

**Found by.** The review of 0.2.0.

**How it showed.** After `requests = 0` was applied, `apply`, `rollback`, `backup` and `status` all got `429`.

**Cause.** All of the operator's and the monitor's requests were held to the quotas of the operator's queries, which fall back on `default`.

**Fix.** Only requests about the operator's own queries are. The others have an account of their own, with the built-in values.

**Cost.** `[quotas.""]` no longer raises those either.

**Test.** `no_quota_keeps_the_operator_or_the_monitor_out` in `gateway/src/http/limits/account.rs`.
