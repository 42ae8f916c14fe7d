# Bug 1146: an error with status 200 passed for an empty listing

**Found by.** A review of the archive.

**How it showed.** A store answered a listing with `200` and an `<Error>`. A restore then took the archive for empty. Had it been the last of several folders, it would have ended up to 1,000 records early.

**The cause.** Every member of the library's listing is optional, and the name of the root is not checked.

**The fix.** The HTTP client checks that name, and has the request repeated otherwise (`archive/src/transport.rs`).

**The cost.** None.

**The tests.** `tests/system/archive/test_stores.py`.
