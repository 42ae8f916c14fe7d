# One reader for users' files

**The problem.** Public bug reports of other systems were tried on 0.5.0. Five of them gave wrong rows without a word: a header in another letter case became a row, and the
columns were then taken by their order; a byte order mark entered the first symbol of a `.facts` file; semicolons gave one symbol for each line; a failed export before
`write --replace` emptied the relation; and in rules whose lines end in CR alone, a `//` comment swallowed the rest. `write` and `eval` each had a reader of their own, with different faults.

**The design.** The crate `files` is the only reader. `encoding_rs_io` turns bytes into text in one call, and `csv-core` reads quoted values. The rule for everything else: a reading is taken only if it is the
one possible. Otherwise the reader refuses, or warns where 0.5.0's manual promised the reading.

| question | options | chosen, and why |
|---|---|---|
| which library | `csv`, behind a filter that refused stray quotes; `csv-core`, fed a line at a time | `csv-core`. `csv` reads ahead and reports the position before a record's leading line ends, which named the wrong line with CR LF. It also hides whether a value was quoted, which the rule for spaces needs |
| the delimiter | sniff a sample; take it from the first line | the first line, by the names or the number of columns that the relation has. The relation is known, so no statistics are needed. Two that fit are refused |
| spaces around a value | keep them, as RFC 4180 does; drop them outside quotes | drop them. ` edge` looks right, and joins with nothing. The price: an export that writes significant spaces without quotes, as Postgres's `COPY` does, loses them unless it is told `FORCE_QUOTE *` |
| a first line that names no column | refuse without `--no-header`; warn | warn, and only if all columns are symbols, since a number column refuses a header anyway. Files without a header are documented, and must keep working |
| a header in `.facts` | as in CSV; never | never, with a warning. `a<TAB>b` is a common first row of `edge(a, b)`, and `eval` must agree with Soufflé |
| a failed export | refuse an empty input; refuse every pipe beside `--replace`; run the export ourselves | the first and the last. A pipe that breaks off between two lines cannot be told from a whole one, so the manual shows `--from`, which sees the exit status. A file that has only a header counts as empty, as `psql` and `curl` print before they fail |
| CR alone in rules | end a comment there; convert the file; refuse new texts | refuse. Ending the comment would change what a stored query means, without a diff. Converting covers no text that comes by HTTP, and makes `up` see a changed network |

**Not done.** A row of totals cannot be told from data. Symbols are compared by their bytes, so letter case and Unicode's two ways to write an accent stay as they are.
