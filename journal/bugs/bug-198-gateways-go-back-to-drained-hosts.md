# Bug 198: Gateways went back to hosts that were drained and gone

**How it showed.** In a revised cluster, the hosts of all gateways were drained and turned off. Then the cut log's folders were lost, and one was trusted. No gateway ran again, and a drain needs one.

**Found by.** A tester of the operator's tools.

**The cause.** A catalog that goes back got only the log servers' moves again. Other nodes leave a dead host by themselves, but a gateway only by a drain.

**The fix.** The gateways' moves are carried over with the log servers', to version 0 or to a copy that was put back, even if no log server has moved. With any move, the hosts that were drained are marked so again.

**The cost.** No fence records a gateway's move, so it comes from the catalog of one host: the leader's, or the one that sends version 0. A move that this host has missed is still undone.
Once a gateway has moved, the leader reads each new catalog once more.

**The test.** `tests/bugs/198_*.py`, and `a_catalog_that_is_put_back_gets_the_moves_of_gateways_and_the_drains`.

**An attempt to show the missed move** failed. The host that was to be trusted was down during the drain, and in one run the cut log's other two hosts lost their disks too. A gateway served afterwards in all five runs, so it is no known issue.
