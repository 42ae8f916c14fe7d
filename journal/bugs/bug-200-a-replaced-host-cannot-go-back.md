# Bug 200: An upgraded host that was replaced could not go back

**How it showed.** During an upgrade, an upgraded host lost its disk and was started again by its own command. It rejoined in the earlier format, and then refused both `--max-format` and the earlier version.

**Found by.** A tester of the operator's tools.

**The cause.** A host with an empty folder began in its latest format, and recorded that before the catalog came. A record is never lowered, as nodes may have written in that format.

**The fix.** While such a host listens for calls, it also asks the registry for the catalog, and begins in that one's format. It takes nothing else from it.

**The cost.** A host that began empty keeps three idle links until the catalog first changes. If no replica of the registry answers in that second, it cannot tell its cluster from a new one, and does as before.
The guide gives the way on.

**The test.** `tests/bugs/200_*.py`.

**Still open** if no replica answers. `tests/bugs/open/200_a_host_replaced_in_an_outage_cannot_go_back.py` shows it, and is expected to fail.

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
