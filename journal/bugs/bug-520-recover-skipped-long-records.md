# Bug 520: `recover` skipped the longest records of a damaged write-ahead log

**Found by** a reading of the code that searches damaged files.

**How it showed.** Three replicas' write-ahead logs were damaged, and their archives lacked the last writes, as after a loss of power. One replica had a write of 2 MB whole, behind its damage.
`recover` left out that write and the one after it. It did report them as lost, as a witness knew of them. A log server's own start does not search its write-ahead log so, and was not affected.

**The cause.** The search for whole records passed over any of more than 1 MiB, to bound its work. But a record of the write-ahead log ends with the entry that takes it to 1 MiB, so it may be longer by a slice of 128 KiB.

**The fix.** The bound is 2 MiB, and applies only behind damage. A record that begins a file or follows a whole one may have any length, as a snapshot's page with a huge row does.

**The cost.** The search checks more candidates within damaged bytes. That was not measured.

**The test.** `test_a_large_write_behind_damage_in_a_write_ahead_log_is_recovered` in `tests/system/restore/test_recover_unites_recent_writes.py` failed before the fix.
