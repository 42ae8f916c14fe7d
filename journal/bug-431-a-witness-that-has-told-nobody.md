# Bug 431: a witness that has told nobody, and stays down

**Found by** reasoning about the fix of [bug 417](bug-417-writes-that-no-cut-names.md).

**How it showed.** A host confirmed a write that no cut named, and died before it had told the cut log's servers, which takes up to half a second. The source's hosts were reverted, and started without it.
The position was confirmed again.

**The cause.** Only the gateway's host told others of a write, and only after it had answered.

**The fix.** The source's leader sends the cut log's three servers each write's entry before it answers. They [keep it on disk](bug-458-told-writes-were-only-in-memory.md).

**The cost.** A leader without the cut log sends three more small messages ahead of each batch of answers, and waits for no reply. That was not measured. A cluster with one set of log servers sends none.

**The tests.** `test_the_cut_logs_servers_know_of_a_write_before_its_client_does` and `test_a_write_counts_though_its_host_has_told_nobody_and_stays_down` in `tests/system/history/test_writes_that_no_cut_names.py`. Both failed before the fix.

## What is left

The source is also cut off from the cut log's servers when it confirms the write. The loss is reported when the host is heard.
`test_a_write_counts_though_its_source_was_cut_off_and_its_host_stays_down` is expected to fail.

Every running node is then, bit for bit, as after the same partition and a loss of power with no write. So a fix must give up one of two things that hold for sound disks:

| fix | what it gives up |
|---|---|
| Confirm a write only once two of the cut log's servers have answered for it. | Writes go on while the cut log is down or cut off. |
| Let a source's servers wait for every host, as the cut log's do. | A source starts beside a dead host, without its operator. |

Each would work, and tests hold both properties. To wait only after links have fallen silent would spare plain kills, but not a loss of power, and would miss a partition that resets connections. None was built.
