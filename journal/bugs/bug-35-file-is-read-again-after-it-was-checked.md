# Bug 35: a file was read again after it was checked

**Found by.** The review of 0.2.0.

**How it showed.** An export that began anew while `write --replace` waited for the cluster left ten rows of a thousand. And `--file -` loaded a line that the shell had already read.

**Cause.** A regular file was read twice in place, and standard input was opened anew as `/dev/stdin`.

**Fix.** Every input is copied to a nameless temporary file, standard input from its descriptor. A file whose size or time changes during the copy is refused.

**Cost.** Room for the copies in `TMPDIR`, and the time to make them.

**Test.** `test_a_file_is_written_as_it_was_checked` and `test_standard_input_is_read_from_where_it_stands` in `tests/test_loading.py`.

A later attack on the fix found that transactions in JSON, and a query's rules, were still read from the first byte of `/dev/stdin`. All inputs are now opened by one function, and the second test has that case.
