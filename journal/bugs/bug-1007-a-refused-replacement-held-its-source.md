# Bug 1007: a refused replacement held its source

**Who found it.** An independent test of the commands behind a proxy.

**How it showed.** nginx refused the first part of a `write --replace` with `413`. The source stayed held, so later deletes reached no cut, and repeating the command failed in the same way.

**The cause.** A large replacement opens its transaction before its first part, and ended it again only if its claim failed.

**The fix.** After any refusal, the command ends its transaction if no part is in the log, by a compare-and-set that also keeps that part out. After a `413` it begins again with parts a quarter as large, as does a plain load.
The longest row goes with the first part, so that a row which the proxy never takes is refused before anything is written. The Rust client now reads a proxy's `413` as `body_too_large`.

A part that is in the log cannot be taken back. After another refusal of a later part the source must stay held, and the error now says so.
Feeds and the clients open a transaction only with its first part, so a refusal of that holds nothing.

**The cost.** The longest row is sent twice.

**The test.** `test_a_refused_replacement_leaves_its_source_free.py`.
