# Bug 1291: a source went on by the word of a server that did not know a host

**Found by** an independent test of the logs.

**How it showed.** Six volumes went back to snapshots from different times. That of one host of the cut log was from before a seventh host had joined, and the others from after. The seventh had since taken over a log server of the source, and was down with its folder whole.
Two of the cut log's servers waited for it. The source confirmed position 2 again. 0.8.0 does so too.

**The cause.** A server of the cut log waits for the hosts of its own host's catalog, even if a mate's answer shows a later one. The server with the old folder passed its roll call before its supervisor had fetched that catalog.
A source's servers go on once any one of the cut log's has. The summons takes two, but only for hosts that have had a gateway.

**The first fix.** A server of the cut log that must hear the hosts does not go on while a mate is starting whose hello names a later catalog than its own. It goes on once it has that catalog, or the mate has gone on.
So the first to go on has heard the hosts of the latest catalog that any of the three has started with. No message has changed.

**The options.** `log/tests/roster_model.rs` searches them, with three versions of the catalog and hellos that may be outdated.

| rule | result |
|---|---|
| Each server goes by its own catalog. | The bug. |
| A source needs the word of two. | The bug again, with two old catalogs. |
| A server waits until its host has the later catalog. | Safe, but stuck if that host cannot fetch or save one, as [bug 454](bug-454-a-roll-call-under-an-old-catalog.md) had warned. |
| It waits only while the mate with that catalog is starting. | Safe and never stuck, in 61,249 states. |

**The cost.** A server with an old catalog waits for as long as its mate does. It had to hear both mates before too, so a dead mate changes nothing, and neither does a restart by a note or beside two that have caught up. No host is awaited that a server of the cut log did not await before.

## What that left

Two cases were noted from reading. On real processes, both confirmed position 2 again.

1. The catalogs of all three hosts lack a host that their registries name, as the snapshots fell between the two.
2. One server of the cut log has run throughout, cut off, while its mates, a source's servers and the gateways' hosts went back. The source went on by its word, though its mates waited for a host.

The model now has a registry for each server, and one server that may run throughout. It found both, and a third: only the server that runs knows the host, and its mates do not wait for one that is not starting.

**The fix** replaces the first. A server's *roster* is the hosts of the latest catalog in its registry or at its host, and its hello tells its mates of that. Each waits for the hosts of its own catalog and of every later roster.
So none waits for a catalog or for a turn. A source goes on only once two of the cut log's servers have. The summons, by which those hear the hosts for a source, goes by the registry's roster too.

| rule | result |
|---|---|
| The first fix, with the registry's version and two words. | The third case. |
| Rosters, but only of the hosts' catalogs. | The first case. |
| Rosters, and one word. | The second case. |
| **Rosters of both, and two words.** | Safe and never stuck, in 404,416 states. |

**The cost.** Two or three of a source's servers that have restarted take no write until two of the cut log's run. Before, one was enough, with a second that waited. A source that runs on is not affected.
A hello among the cut log's servers has the names of all hosts. Each of those servers parses a new catalog once more, without compiling it.

**The tests.** The three of `tests/system/history/test_a_host_that_one_folder_lacks.py` failed before their fixes. Those of `roll_call.rs` catch the planted bugs `a-host-witness-that-only-a-mate-knows` and `a-source-goes-on-by-one-word`.
