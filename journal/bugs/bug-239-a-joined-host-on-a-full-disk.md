# Bug 239: a host that had joined, or was restored, did not start on a full disk

**How it showed.** At its first restart `up` exited, as it could not write `cluster.json`.

**Found by.** A tester of the operator's tools.

**The cause.** `up` does without that file's renewal only if it would be the same (bug 133). At such a host's second start the plan's digest is another, though it is not used there.

**The fix.** The plan is left out of that comparison if it does not give the cluster's ids.

**The cost.** None.

**The test.** `tests/bugs/239_a_joined_host_starts_on_a_full_disk.py`.

**A sibling.** A tester found the same exit where the cluster had its first change since the host's last start, as the record then gains the cluster's digest. That may wait for room too: `tests/bugs/239_a_first_host_starts_with_join_on_a_full_disk.py`.

A tester of the operator's tools found two more: the other hosts had got another `--retention`, or two log servers had moved, so that the gateway's catalog had to be saved. The host now starts by the catalog in its folder then,
as when no gateway answers, and is called. See `tests/bugs/239_a_full_disk_after_*.py`.
