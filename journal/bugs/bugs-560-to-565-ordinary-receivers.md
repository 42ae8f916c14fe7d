# Bugs 560 to 565: sinks and other people's software

They were found by trying other projects' bug reports. Tests: `tests/system/sinks/test_ordinary_receivers.py` and `test_a_sink_outlasts_a_read_only_database.py`.

**560: a body beyond a proxy's limit ended the sink for good.** The first design gave all parts the event's `cursor` and `previous`. A receiver that knows nothing of parts would store the cursor at the first, answer `409` with it to the second, and lose the rest in silence.
So each part follows the one before, with a cursor of its own that counts rows. They are sorted, as two evaluators need not agree on their order, and a standby goes on from that count, with any limit. That takes the event into memory.
As this is safe for old receivers, a `413` divides a diff with no flag. A snapshot that replaces answers needs `--max-body`: an old receiver would lift every quarantine that is not in the first part, for a moment.

**561: a `whsec_` secret was taken as text.** It is decoded now. Any other key is still its bytes.

**562: a read-only database ended both sinks.** `25006` and `53100` may pass, for sinks only. A feed's retries fill the logs.

**563: no `User-Agent`.** The sink, the Rust client and the fetch of keys send one.

**564: a retry had the same `Idempotency-Key` and another body,** as each failure gave the lease up. To move `lease` into a header would break receivers that fence by it, and two readings can still differ in the order of their rows.
So the same bytes are retried for as long as a lease, and the key ends with a digest of the body. The lease is checked before each attempt, or a paused sink could post an old diff after its successor's.

**565: `Retry-After` was ignored.** The sink keeps its lease while it waits, or else its standby would post at once.

**Not done.** A `401` or `404` still ends the sink, and a wrong address or key is then noticed at once.
