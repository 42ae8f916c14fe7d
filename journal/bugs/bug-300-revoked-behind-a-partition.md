# Bug 300: a revoked token worked behind a partition

**Found by** an independent test of the known limits.

**How it showed.** `revoke` succeeded in the half of a cluster that had the registry. In the other, the token read its source's log and cleared a relation 12 s later.

**The cause.** `revoke` took a silent gateway for one that had stopped serving. But a gateway stopped only once it had heard of a revocation, and sources need no registry.

**The fix.** A gateway serves under a lease, which `revoke` waits out. Without one it serves a source only if that source's log lets its catalog pass, and `revoke` fails unless it has fenced all that the subject can use. [Revoking tokens](../revoking-tokens.md) has the options.

**What it costs.** `revoke` takes 5.5 s, and fails while such a source has no quorum. After 5 s without the registry, streams end and tenants get `503`, and each request to a source takes one more round trip to its log.

**The test.** `tests/system/gateways/test_revocation_behind_a_partition.py`.
