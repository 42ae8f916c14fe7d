# Bug 59: a leader whose fsync hung kept leading

**Found by.** The review of 0.2.0.

**How it showed.** One log server's fsync stopped returning. Its logs took 256 MiB more and then refused every write, while `status` had all as healthy.

**The cause.** Two followers commit without the leader's disk, and its loop went on answering heartbeats and pings. So nothing deposed it, and what waited for
its disk grew to the limit.

**The fix.** A disk has *stalled* once a batch has gone on for 2 s, or twice as long as the one before, after other servers have committed what it holds.
Its server then transfers every log that it leads, idle ones too, and asks for none back while its disk is slow. Disks that are all slow change no leader.
The server reports how long its sync has lasted, and beyond 2 s `status` has it as `lagging`.

**The cost.** One transfer of leadership for each log after such a stall. No format changes.

**The tests.** `a_server_whose_disk_hangs_says_so_and_leads_nothing_until_that_is_over` and `disks_that_are_all_slow_change_no_leader`, in `log/tests/logs/slowness.rs`.

A mate's restart while the disk hung still stopped their logs: that is [bug 134](bug-134-a-hung-disk-and-one-restart.md).
