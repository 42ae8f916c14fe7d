# Bug 77: a key for encryption verified tokens, and a new key under an old id did not

**Found by.** The review of 0.2.0.

**How it showed.** A key with `"key_ops": ["encrypt"]` was used. After a provider replaced a key and kept its `kid`, tokens got `401` for up to five minutes.

**Cause.** Only `use` was looked at. Keys were fetched early only for a `kid` that was not known.

**Fix.** A key that lists its operations must have `verify`. A token whose signature or algorithm does not fit its key has the keys fetched again too, at most once in two seconds.

**Cost.** The `401` for such a forged token comes up to two seconds later, or five if the provider hangs.

**Tests.** `a_key_that_lists_its_operations…` and `a_new_key_under_an_old_id…` in `gateway/src/http/oidc/keys.rs`.
