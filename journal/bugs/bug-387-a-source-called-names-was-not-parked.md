# Bug 387: the files of a source called `names` were taken for the server's own

**Who found it.** A search for names that are spelt like users' data.

**How it shows.** By reading only. A log server whose host's catalog lacks a source tells the roll call that it has *parked* logs, so that it does not seem to have lost them. For a source called `names` it did not.

**The cause.** A source's files begin with `source-NAME.`, and the draft of the server's table is `source-names.new`. To leave that out, `has_parked_logs` left out all that begin alike.

**The fix.** Only that very file is left out. It costs nothing.

**The test.** `a_source_is_parked_whatever_it_is_called` in `log/src/startup.rs`.
