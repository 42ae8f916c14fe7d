# Bug 109: a `414` had no CORS header and no problem document

**Found by.** The review of 0.2.0.

**How it showed.** A page that watched 600 queries with long names saw a network error, and not the refusal.

**Cause.** hyper answers a head that it cannot parse by itself, before any route. So it was for `400` and `431` too.

**Fix.** The socket withholds that answer, and the gateway sends its own (`gateway/src/http/heads.rs`).

**Cost.** One short comparison for each write to a socket.

**Test.** `a_head_that_is_malformed_or_too_long…` in `gateway/src/http/listener.rs`.
