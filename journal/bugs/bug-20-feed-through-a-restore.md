# Bug 20: a feed that ran through a restore skipped all that the restore undid

**Found by.** The review of 0.2.0.

**How it showed.** The cluster was restored while its feed kept running. The feed's next write was accepted, and the changes between the backup and
the restore never came again. `write --replace` likewise lost its first parts, and exited with 0.

**Cause.** The sink took "the next `seq`" for a compare-and-set. The log refuses a `seq` that is too low, but took any that is higher.

**Fix.** A write may be `consecutive`, and the source's state machine then refuses it if it skips a `seq`. Every write of the sink is. A sink that is
refused with a latest `seq` below its own is *rewound*: a feed opens a new one, and goes on from the checkpoint that is left, and `write` exits with 1.
An idle sink asks every 2 s, as no write would tell it. After a silence of 250 ms it also compares the producer's position and checkpoint with its own before it writes,
since a standby may have come to the same `seq` in the restored log.

While format 6 is in force no entry can hold the precondition. The gateway then reads the producer's latest write, and sends the batch without it.
Another writer can only use the `seq` up, which the log notices, and no gateway outlives a restore. A gateway of 0.2.0 refuses the member,
and the sink then makes that read itself, before each attempt. Either way the log would have to be put back within one attempt.

**Cost.** A new attribute of an entry, in format 7, and a new member of a write. A write after a silence takes one more round trip. Before that format every write of a sink takes one more round trip, and
through a gateway of 0.2.0 it is sent twice.

**Tests.** `a_consecutive_batch_is_applied_only_directly_after_its_producers_latest` in `log/tests/logs/batches.rs`, and those about a restore in
`tests/test_postgres_continuity.py` and `cli/tests/kafka.rs`.

**A later attack on the fix** found that the comparison proves nothing among parts, whose checkpoint is that of before their transaction. A `write --replace` was stopped after its first part, the cluster was restored, and
another wrote as much of another file. The first then added its own rest, and exited with 0: the relation had half of each file. Now a part's checkpoint ends in a random mark of its sink, which the next sink takes off.
A feed of an earlier version cannot read that, and so cannot take over a source that is held. The test is the last of `tests/test_doubt.py`.
