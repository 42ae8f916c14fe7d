# Bug 1124: `recover` ran out of open files

**Found by.** An independent test of the limits.

**How it showed.** With 450 sources and a shell's usual soft limit of 1,024 files, `recover` failed with "Too many open files", under the name of a log server.

**The cause.** It has every log of every folder open at once, and only `up` raised the soft limit to the hard one.

**The fix.** `recover` and `restore` raise it too. If even the hard limit is too low, they say that it is their own, and how to raise it.

**The cost.** None.

**The test.** `tests/system/restore/test_recover_works_with_a_low_soft_limit_of_open_files.py`.
