# Bug 313: a doubtful line replaced a relation

**Found by** an independent test as a new user.

**How it showed.** A file with only a foreign header, or one line break, became the relation's only row, with a warning and exit status 0.

**The cause.** A line of which the reader warned counted as a row.

**The fix.** `--replace` refuses whatever the reader warns of, and names what settles it. Refusing only a *lone* doubtful line was considered. But an error message of two lines, or a foreign header over columns in another order, does the same harm. The cost: replacing a relation of only symbols from CSV without a header needs `--no-header`.

**The test.** `tests/system/files/test_a_doubtful_line_alone_replaces_no_relation.py`. Three tests in `test_loading.py` replaced a relation from such a line, and their file now has a header.
