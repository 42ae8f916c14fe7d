# Bug 1122: each revision within the retention costs more than the last

**Found by** an independent test of the operator's tools.

**How it showed.** With 4 MB of rules, four changes of a quota took 7.7, 13.3, 19.5 and 27.3 s of CPU, and a later one failed.

**The cause.** Every catalog stored the whole text of every revision within the retention. Each of the versions that one `apply` makes was encoded, hashed, compared and packed whole.

**The fix.** A stored or packed revision leaves out the files that the one before has, and carries the digest of its whole text. In memory, revisions share equal files and plans. A catalog that has every text whole is read as before.

**The result.** Twelve changes took 3.8 to 5.3 s of CPU each, on a busy machine, and the last 4.3.

**What remains.** A large file that changes in every revision is still stored once for each, and a host that starts compiles each revision.

**The tests.** `revisions_that_leave_a_file_alone_neither_store_nor_pack_nor_hold_it_again` in `topology` counts the bytes. `tests/system/size/test_a_quota_changes_at_once_however_many_have_before.py` is the original.
