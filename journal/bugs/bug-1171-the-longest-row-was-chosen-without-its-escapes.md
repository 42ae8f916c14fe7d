# Bug 1171: the longest row was chosen without its escapes

**Found by** an independent test of the fixes to the clients and commands.

**How it showed.** Behind nginx, a `write --replace` wrote its first parts and failed at a row of 700 kB that was full of quotes. The source stayed held.

**The cause.** The fix of 1007 sends the longest row first, so that a proxy refuses it before any part is written. It measured rows before they were escaped.

**The fix.** It measures what the sink's own encoder makes of the row.

**The cost.** The check of a file encodes each row once more, which has not been timed.

**The test.** `tests/system/files/test_a_replacement_with_an_escaped_row_leaves_its_source_free.py`.
