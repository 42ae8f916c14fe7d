# Bug 155: `cutwater answer` failed whenever the response took over 35 s

**Found by.** A tester of the clients and connectors.

**How it showed.** 12 MB at a steady 250 kB/s timed out at each attempt.

**The cause.** The Rust client's time for a response included all of its body.

**The fix.** It times the head, and then each piece of the body.

**The cost.** None.

**The test.** `tests/bugs/155_long_answer_never_arrives.py`.

**A second tester's attack on the fix** found the same for a request's body. A request now has a second more for each 16 KiB, up to two minutes (`tests/bugs/155_long_upload_…`).

**A third tester** found that one silent connection then used up the whole timeout. That time is now given only to the attempt after one that has timed out, which is always made. So a slow upload takes 35 s longer.
