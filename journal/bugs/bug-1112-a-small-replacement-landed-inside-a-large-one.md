# Bug 1112: a small replacement landed inside a large one

**Who found it.** An independent test of the commands behind a slow proxy.

**How it showed.** A small `write --replace --where` was slow on its way, and arrived after the first part of a large `--replace`. Both exited with 0. The relation kept the small file's row and the last 6,115 of the large file's 10,000. A tenant's small replacement did the same with no race.

**The cause.** The small one only read the claim on its relation, and nothing made its write depend on what it had read. A tenant read its own producers, among which the source's claims never are.

**The fix.** The log judges it (`log/src/machine/replacements.rs`). It knows what each open `replace:` producer has cleared, and refuses anybody else's `clear` of any such row with `409 source_changed`. That includes a poller's plain write, which mixed in the same way. A tenant is not told the holder's name. The command's own check is gone. Entries before format 13 are never refused, but do lock.

Not chosen:
- A claim for small ones too. Accounts could then not be replaced side by side, and a tenant still could not see the source's.
- `if_positions` of the position at which the claim was read. Any write to the source fails that, so a poller of a busy source would starve.
- A lock for every open transaction. A `clear` is the documented way to empty a relation that a feed has left in parts, and a program that has died under a made-up name would lock out its own next run.

Claims stay. They keep a whole replacement that was overtaken from writing its older file, and stop a second large one before it holds the source for long.

**The cost.** A write that clears rows of a running or interrupted large `--replace` is refused, where it was taken. A program's own producer whose name begins with `replace:` locks too. A refused small replacement has first uploaded its rows. The locks are rebuilt from the log, so nothing new is stored.

**The test.** `test_a_small_replacement_does_not_mix_with_a_large_one.py`, and the planted bug `a-replacement-lands-inside-another`.
