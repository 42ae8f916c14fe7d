# Bug 930: the Rust client took a refusal that was cut off for a proxy's

**Found by** the first run of [the clients' suite](../one-suite-for-four-clients.md). Bug 502's test had this case for Python and TypeScript only.

**How it showed.** Behind a proxy of HTTP/1.0, a gateway died within the body of a `409 not_acked`. The client said "the answer is not a Cutwater gateway's", and a command or a sink exited. Nothing wrong was written or shown.

**The cause.** Only good answers were checked for being whole JSON.

**The fix.** A refusal is checked too, and one that is cut off is asked for again.

**The test.** `test_what_a_proxy_makes_of_an_answer_is_not_taken_for_the_clusters`, in `tests/clients`.
