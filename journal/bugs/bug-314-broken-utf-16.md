# Bug 314: broken UTF-16 made two rows one

**Found by** an independent review of the journal and the known limits.

**How it showed.** Two symbols that differed in a lone surrogate became one, with U+FFFD in it.

**The cause.** `encoding_rs_io` replaces what it cannot decode.

**The fix.** `encoding_rs_rw` takes its place, and reports it, for UTF-8 too. Rules and JSON are read through the same call.

**The test.** `tests/system/files/test_broken_utf16_is_refused.py`, and `crates/files/src/tests.rs`.
