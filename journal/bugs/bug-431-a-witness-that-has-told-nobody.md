# Bug 431: a witness that has told nobody, and stays down

**Found by** reasoning about the fix of [bug 417](bug-417-writes-that-no-cut-names.md).

**How it showed.** A host confirmed a write that no cut named, and died before it had told the cut log's servers, which takes up to half a second. The source's hosts were reverted, and started without it.
The position was confirmed again.

**The cause.** Only the gateway's host told others of a write, and only after it had answered.

**The fix.** The source's leader sends the cut log's three servers each write's entry before it answers. They [keep it on disk](bug-458-told-writes-were-only-in-memory.md).

**The cost.** A leader without the cut log sends three more small messages ahead of each batch of answers, and waits for no reply. That was not measured. A cluster with one set of log servers sends none.

**The tests.** `test_the_cut_logs_servers_know_of_a_write_before_its_client_does` and `test_a_write_counts_though_its_host_has_told_nobody_and_stays_down` in `tests/system/history/test_writes_that_no_cut_names.py`. Both failed before the fix.

## A source that is cut off too

If the source is also cut off from the cut log's servers when it confirms the write, only the gateway's host knows. A start without that host confirmed the position again.

**The fix.** Those servers cannot know of the write, but they do know that they have lost touch with the source. That is so once two of its servers have fallen silent for 2 s, have had no link for 30 s, or have not been heard since this process began.
When such a server starts, they summon every undrained host to read its notes anew. Its roll call waits until two of the three have heard all hosts, and says which are missing. The way on is to start those, or `cutwater do-without` on the cut log's hosts.

Two must agree, so that one which was frozen through the outage cannot let a start pass, and one which has just restarted cannot hold it up while the other two run. Earlier testimony does not count, as it may be from before the write.

| option | why not |
|---|---|
| Confirm a write only once two of the cut log's servers have answered for it. | Writes go on while the cut log is down. `tests/system/hosts/test_outages.py` and others hold that. |
| Let every start of a source wait for every host. | A source that is killed restarts beside a dead host. `test_no_write_and_no_start_of_a_source_waits_for_a_witness` holds that. |
| Let the hosts dial each source's servers. | Links would grow with hosts times servers. |

**The cost.** After a source's outage, a host that is down and not drained, or whose disk hangs, stops that source until it is back or waived. The cut log has long paid the same. One host or one disk alone stops nothing.
Such a start also has each host read its notes some more times, within the 2 s for which it listens anyway.

**The tests.** `test_a_source_that_has_been_away_waits_for_a_host_that_is_down` and `test_a_write_counts_though_its_source_was_cut_off_and_its_host_stays_down` failed before the fix.

## A revert that passes for a quick restart

The revert passes for a quick restart: no links fall silent, and the source's servers are back on old volumes within 30 s of losing them. A partition that resets connections can do that, and so can one that heals after the leader has restarted.
The loss is reported when the host is heard. `test_a_write_counts_though_a_partition_and_a_revert_pass_for_a_quick_restart` failed in 0.7.0.

No fix keeps both properties of the table. Let a partition reset the links between hosts 2 and 3, which have most of the cut log, and the rest.

1. To the rest, 2 and 3 have been killed. By the first property, host 1 confirms a write.
2. To 2 and 3, the rest have been killed. The source's servers come back on volumes from before the write, and host 1 does not. Every running node is now, bit for bit, as after that kill with no write. By the second property, the source goes on.

Only time can keep those apart: a leader would have to confirm nothing for the first 30 s without the cut log. That gives up the first property for most outages, and its tests allow 5 s.

**The fix** gives up the second, as a loss outranks availability. Whenever two of a source's servers have started, they hear every undrained host. The cut log's servers no longer judge who has been absent, so `absences.rs` is gone, with its three timers.
It had stored nothing. What is left, in `summons.rs`, asks each host anew after a server's hello.

A loss needs both servers that had a write to start again after it. Each then says hello after the write, and so hears of it from the host that confirmed it. Neither passes by its mates' memory, which takes two that have caught up.

The time of a hello now belongs to its link. Before, the first answer on a new link was made from the time of the last link's hello. A waiver ends when its server is admitted. Two of the cut log's servers must still agree, as one may have a catalog that lacks a host.

| option | why not |
|---|---|
| Hear only the hosts that have a gateway. | Gateways move and are scaled, and a catalog does not say which hosts have had one. |
| A shorter time for a quick restart. | Any time leaves the loss. |

**The cost.** Two or three of a source's servers that restart beside a host which is down, and not drained, take no write until it is back or waived. The same holds if that host cannot read its notes. One server that restarts waits for no host, and nothing is added to a write.

**The tests.** The test above passes. `test_no_write_and_no_start_of_a_source_waits_for_a_witness` held the property that was given up. It is now `test_no_write_and_no_start_of_one_server_waits_for_a_witness`, beside
`test_each_restart_of_two_of_a_sources_servers_waits_for_a_host_that_is_down`. Two others ended by restarting the source beside the dead host, and now check that it waits, and goes on with a waiver.
