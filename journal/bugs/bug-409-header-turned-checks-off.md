# Bug 409: `--header` let an error page or a repeated header replace a relation

**Found by** an independent test of the clients and connectors.

**How it showed.** `write --replace --header` took lines of HTML, or the header of a second page, for rows, and exited with 0. Without a flag it took `(2 row(s) affected)`.

**The cause.** Either flag also turned off the checks of a file's form and of repeated headers. A footer was known only by a list of words.

**The fix.** The flags speak only of the first line, and it is quotes that make a row of what looks like something else. Every line of CSV is checked for another form, as a later page may be the one that fails.
A header is repeated if a line is written as it is, whatever its names. A last line that begins with the number of rows above it is in doubt, in any language.
Bug 335 had tried that count on every line, and as an error, and refused `(2 cores)` in the middle of a file. The list of words stays for footers that are not last.

**The cost.** `--replace` refuses some true rows until they are quoted: unquoted JSON in a first column, or `2 cores` as the last of three. An error page in plain text still cannot be told from one column of symbols.

**The test.** `tests/system/files/test_header_lets_no_markup_replace_a_relation.py`. It fails without the fix. More forms are in `crates/files/src/tests.rs`.

**A test of the fix** found that `--header` took a second header in another order or letter case, and that an error page passed as `.facts`. Both are now in doubt. Facts of one column that begin with JSON or markup need `--no-header` for `--replace`.
`test_replace_tells_rows_from_what_is_none.py` fails without that. See also bug 437.
