# Bug 176: a host that had missed an `apply` stopped a source's writes while the cut log was down

**How it showed.** A source's log host was down during an `apply`, and returned while the cut log was down. When a mate restarted, the source had no leader. Its reproduction showed a second way: with a relation added by that `apply`, the host came to lead,
and every other gateway answered `503`, with all three replicas up.

**Found by.** A tester of the fix of [bug 166](bug-166-returning-host-runs-undone-rules.md).

**The cause.** In the first, the host had not returned at all. It was started with the applied network file, which its folder did not know, and with the registry down nobody could say that the cluster has had that. So `up` refused it, as it
[must](../../docs/network-file.md#changing-the-file), and the mate waited for both others, as after any start. With the file that the host had, it stands in.

In the second, no gateway is confirmed while the registry is down, so one links to a source's server only if their catalogs have the same sources. No supervisor can fetch the catalog meanwhile.

**The fix.** Since format 9 a server goes by its peers' word of the sources until the registry has confirmed its own catalog (`log/src/catalog_standing.rs`). It then admits the gateways with the present schemas, and not its own host's.
And the refusal of a network file now says that the registry has to be up to vouch for one that was applied while the host was down.

**The cost.** See bug 166. The gateway of the host that has missed the `apply` takes no writes until the registry is back. Before format 9 it is as it was.

**The test.** `tests/bugs/176_host_that_missed_an_apply_stands_in_while_the_cut_log_is_down.py`.

**A later attack.** A host that was only cut off during the `apply` had had its catalog confirmed in that epoch, and so ignored its peers' word. Now a later version in the same epoch counts too.
Such a catalog is only behind, and not undone, so the server closes no link, and still admits gateways that have that very catalog. Otherwise each `apply` that a peer hears of first would have broken off writes.
A registry that was put back answers in its old epoch at first, and a first form of this fix then believed an undone host: `166_source_server_with_an_undone_catalog_refuses_its_gateway.py` failed in two runs of ten.
So a word does not count that was heard before the registry's answer, and a server asks again as soon as an epoch begins.
The test is `176_host_that_was_cut_off_during_an_apply_admits_present_gateways.py`.

If every other log server that had the later catalog confirmed restarts before that host hears it, none can show that it was not undone. They then all go by the earlier schemas until the registry is back.

That is **still open**, and the gateways with the present schemas take no writes meanwhile. `tests/bugs/open/176_mates_restart_before_a_host_hears_of_an_apply.py` shows it, and is expected to fail.
