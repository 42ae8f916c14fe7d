# Bug 1086: a late check cancelled a healthy upload

**Found by** an independent test of the clients.

**How it showed.** Four programs each wrote 4 MB over one link of 2 Mbit/s, which takes it 68 s. Uploads were thrown away again and again with "another gateway answers sooner", and some were not written after 120 s. All four clients did so.

**The cause.** A client asks its gateway for `/readyz` while a request waits, through the queue that its own upload fills. One lost packet let a rival win, and that cancelled the request. So the expected time grew exponentially with the size.

**The fix.** New requests still go to the rival. But while a request of 256 KiB or more waits, its gateway is given up only once it has answered no check for as long as the request had lasted before that, and at most 10 s. An answer counts however late it is.
So a client waits for no longer than it would take to get as far again. A check that a gateway loses which is no longer the current one does not double the margin.

Not chosen: to take the body's progress for a sign of life. A browser's `fetch` does not tell it, and a socket's buffer hides the last megabytes.

**The cost.** A large request leaves a paused gateway later, by the time that it had already waited, up to 10 s, and does not leave one that is only slow. In Python, Rust and TypeScript the same holds for what else waits for that gateway meanwhile.

**The tests.** `tests/clients/test_uploading.py`, and `tests/system/clients/test_a_large_write_arrives_over_a_full_uplink.py` on a real queue.
