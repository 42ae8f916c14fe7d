# Bug 75: an expired token went on reading, and kept its streams

**Found by.** The review of 0.2.0.

**How it showed.** A slow reader of a source's log got transactions that were written after its token had expired. A watch that was not read kept its tenant's quota of streams for ever.

**Cause.** The expiry was checked when a request came, and by a watch only when its socket had room.

**Fix.** Whatever waits checks the expiry again before it goes on: after the rate limit, a body, each page, and the wait for an answer or an explanation. A connection is
reset 10 s after its latest token has expired, by the deadline that already closed those that show none.

**Cost.** A log, a listing or a backup breaks off when its token expires, and any other response 10 s later. The commands' own tokens last an hour.

**Tests.** `a_log_that_is_read_slowly…` and `an_answer_that_is_reached_after…` in `gateway/tests/gateway/api.rs`; `a_reader_that_has_stopped_loses…` in `gateway/src/http/listener.rs`.
