# Bug 354: a replaced host without nodes could not join the cluster that waited for it

**Found by** an independent test of [hosts as witnesses](../hosts-as-witnesses.md), which had caused it. No release had it.

**How it showed.** All hosts were killed, and one that had joined lost its folder. All started again. The log servers waited for that host, which exited with `cannot join`.

**The cause.** A host with an empty folder joins through a gateway. While the registry was stopped, that answered from its own catalog only for a host with nodes, as no other used to be waited for.

**The fix.** It also does so for any join that changes nothing in its catalog.

**The cost.** If the host was drained meanwhile, and the gateway has not heard of that, the host stays drained. A host without nodes that comes back with another zone or port still needs the registry, and so `do-without`.

**The test.** `tests/system/history/test_a_joined_host_with_an_empty_disk.py`.
