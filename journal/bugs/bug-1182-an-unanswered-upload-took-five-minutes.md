# Bug 1182: an upload that was never answered stopped archiving for five minutes

**Found by.** An independent test of the archive's fixes.

**How it showed.** The store took a part and said nothing. Nothing was added or logged for the timeout and 256 s.

**The cause.** The fix of bug 1069 gave each upload the time of the slowest link.

**The fix.** The library shows no progress, and a socket's buffers would hide it. So a large upload first has the time that it takes at an eighth of the last one's rate, between 32 KiB/s and 2 MiB/s. If that passes, it is logged and repeated with eight times as much.

**The cost.** On a slow link the first parts may be sent up to three times. A store that never answers holds a part for over six minutes in all.

**The tests.** `tests/system/archive/test_an_upload_that_is_never_answered_fails_in_its_timeout.py`.
