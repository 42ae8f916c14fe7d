# Bug 151: a log server moved to a disk without room, and all writes were refused

**How it showed.** A log host was down for a reboot, and its server [moved](bug-55-dead-log-host.md) to a spare host with a small disk. Every write then got `log_low_watermark`, also once the old host was back.

**Found by.** A tester of the fixes of the logs.

**The cause.** A log admits a write only if all three disks have room, and the mover knew nothing of disks.

**The fix.** Supervisors report what is free on their disks, and log servers what their logs take, with the reserve. A log server goes only to a host that has that much above
the low watermark, beside what other log servers on their way there need. That holds for a drain too. Otherwise it stays, and the cut log's leader logs what it waits for.

**The cost.** A drain waits while no host has room. The heartbeat of format 8 has a new field; a host of an earlier version does not say, and is taken to have room. The size is an
estimate, which leaves out the reserves of log servers that already serve on that disk.

**The test.** `a_log_server_goes_only_to_a_host_that_has_room_for_its_logs`, in `sim/src/moves.rs`.

**A later attack.** A tester of the fixes of the logs showed that this omission gave the bug back. Two log servers went to one spare disk, one after the other, as the first one's reserve counted as free once it had caught up.
The mover now takes the least of what the supervisor has free and what the host's log servers report as available, which is what admission goes by. It also takes off what those have yet to grow by, going by their other
replicas. So a move may wait a little longer than it must. The test is `a_log_server_goes_to_no_host_where_another_has_too_little_available`, in `sim/src/moves.rs`.

**Still open.** A host of an earlier version is taken to have room, as it could otherwise be given no log server during an upgrade.
`known_issue_a_log_server_goes_to_no_host_of_an_earlier_version_that_lacks_room` is expected to fail.

**Another tester** found that one replica of 0.3.0, which reports no need, made its whole log count as needing no room. Such a replica is now left out. That was checked with a build of 0.3.0. The test is `a_replica_that_reports_no_need_does_not_make_its_log_need_no_room`, in `log/src/cutter/moves.rs`.
If both other replicas are that old, the need is still unknown.

**Since format 10** no earlier build is talked to, so this has ended: see [one spoken format](../one-spoken-format.md).
The rule that a host which does not say has room had stayed, with its expected failure, though every supervisor says. Such a host now gets no log server, and that test passes as `a_log_server_goes_to_no_host_that_does_not_say_what_is_free`.
