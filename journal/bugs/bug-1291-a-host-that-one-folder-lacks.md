# Bug 1291: a source went on by the word of a server that did not know a host

**Found by** an independent test of the logs.

**How it showed.** Six volumes went back to snapshots from different times. That of one host of the cut log was from before a seventh host had joined, and the others from after. The seventh had since taken over a log server of the source, and was down with its folder whole.
Two of the cut log's servers waited for it. The source confirmed position 2 again. 0.8.0 does so too.

**The cause.** A server of the cut log waits for the hosts of its own host's catalog, even if a mate's answer shows a later one. The server with the old folder passed its roll call before its supervisor had fetched that catalog.
A source's servers go on once any one of the cut log's has. The summons takes two, but only for hosts that have had a gateway.

**The fix.** A server of the cut log that must hear the hosts does not go on while a mate is starting whose hello names a later catalog than its own. It goes on once it has that catalog, or the mate has gone on.
So the first to go on has heard the hosts of the latest catalog that any of the three has started with. No message has changed.

**The options.** `log/tests/roster_model.rs` searches them, with three versions of the catalog and hellos that may be outdated.

| rule | result |
|---|---|
| Each server goes by its own catalog. | The bug. |
| A source needs the word of two. | The bug again, with two old catalogs. |
| A server waits until its host has the later catalog. | Safe, but stuck if that host cannot fetch or save one, as [bug 454](bug-454-a-roll-call-under-an-old-catalog.md) had warned. |
| **It waits only while the mate with that catalog is starting.** | Safe and never stuck, in 61,249 states. |

**The cost.** A server with an old catalog waits for as long as its mate does. It had to hear both mates before too, so a dead mate changes nothing, and neither does a restart by a note or beside two that have caught up. No host is awaited that a server of the cut log did not await before.

**What it leaves.** Both are from reading, and neither was tried.

- The catalogs of all three hosts may lack a host that an entry of the registry names, if all three snapshots fall in the moment between the two.
- One server of the cut log may have run throughout, cut off, while its mates, a source's servers and the gateways' hosts went back. The source's servers then go on by its word, though its mates wait for a host that has never had a gateway.

**The tests.** `tests/system/history/test_a_host_that_one_folder_lacks.py` failed before the fix. `a_server_of_the_cut_log_goes_on_only_after_a_mate_with_a_later_catalog` catches the planted bug `a-host-witness-that-only-a-mate-knows`.
