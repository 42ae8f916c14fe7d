# Bug 272: a folder that is swapped during a start

**How it showed.** By reading. A log server read its logs and then its seal, each file by its path. If it began on an old copy, and the original was put back in between, it had the copy's logs and the original's intact seal.
Its first checkpoint could also have replaced the original's write-ahead log with the copy's entries.

**What was weighed.** Reading the seal first, and again afterwards, notices the swap. But by then the original may have been written to, and the next start finds it sealed. It also misses a folder that is swapped twice.
Comparing the path's inode before each call leaves a small race.

**The fix.** A process holds its folder open, and finds every file through that descriptor. So it only ever reads and changes one folder. Listing it or syncing its names fails once another is at its path, and the node starts again.

**The test.** `a_folder_that_takes_the_place_of_a_roles_is_noticed_and_neither_read_nor_changed`.
