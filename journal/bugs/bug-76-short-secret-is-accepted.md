# Bug 76: a secret of two characters was accepted

**Found by.** The review of 0.2.0.

**How it showed.** A tenant guessed the secret from its own token, and signed the operator's.

**Cause.** `up` refused only an empty secret.

**Fix.** It refuses one of under 32 bytes, in `--accept-secret-file` too. The exception is a folder in which a cluster has run, while its other secret is long:
those are the first two rounds of changing it. The other commands sign with any secret, as they are needed meanwhile.

**Cost.** A cluster with a short secret must begin to change it as it upgrades. `up` says how.

**Test.** `a_short_secret_is_taken_only_from_a_cluster_that_is_changing_it` in `cli/tests/cluster/security.rs`.
