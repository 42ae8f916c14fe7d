# Bug 335: what exports leave beside their values became rows

**Found by** an independent review of the journal and the known limits.

**How it showed.** A header that misspelt an added column gave every row the default. UTF-16 without a mark, a tail of NULs or Ctrl-Z, the footer of `psql`, and `\N` became symbols.

**The cause.** Any text is a symbol, so nothing objected.

**The fix.** Each is refused with its line, its cause and a way on. None is guessed at or repaired: NULs may stand where rows were lost. A header with an unrelated extra column is still taken, since files must go on loading after a column is added. The cost: a symbol with a NUL or Ctrl-Z can be written only as JSON.

**The test.** `test_saved_files.py` in `tests/system/files`, and `crates/files/src/tests.rs`.

**A test of the fix** found `(2 cores)` refused on line 4, where its number happened to count the lines above. A footer is now known only by its word for rows.
