# Bug 107: a retention after a restore, `after=acked` answered `409`

**Found by.** The review of 0.2.0.

**How it showed.** Right after a restore it answered `410`, as promised. After the floor's first step it answered `409`.

**The cause.** The first seal of an epoch forgot the acknowledgements of earlier ones.

**The fix.** They expire instead, like those whose answers do not fit. An old entry must keep its effect, so the leader logs a new one, `SealAndExpire`.

**The cost.** Format 8.

**The test.** `an_acknowledged_cursor_of_an_earlier_epoch_is_gone_however_long_ago_that_was` in `crates/gateway/tests/gateway/cursors.rs`.
