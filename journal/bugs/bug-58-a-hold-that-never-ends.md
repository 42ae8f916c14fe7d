# Bug 58: a hold could never end

**Found by.** The review of 0.2.0.

**How it showed.** Acknowledged writes stayed out of every cut for good, in three ways. A `continued` write had the highest `seq`. Two producers each
finished every transaction, but one always held the source. Or two holders each followed a position of the other's source.

**The cause.** Nothing asked whether a hold could end.

**The fix.**

- A `continued` write at the highest `seq` is refused. A hold that is there already is ended by a write with that same `seq` (the attribute `Releases`).
- Once a holder has ended its transaction while another remains, the leader refuses new holds, so the source drains (`log/src/replica/holds.rs`).
  One holder at a time would have been simpler, but a feed that has died among its parts is mended by `write --replace`, which holds the source too.
  For the same reason a newcomer is let in after 10 s, then after 20 s, and so on.
- A write does not wait for positions that its own source already has. Once a holder's write has waited in vain, its gateway follows what the
  other holders wait for, and answers `409 deadlock` if that leads back (`gateway/src/http/deadlock.rs`). A wait that can end is still `503`.
- Writes that wait cannot use up the room in flight that a holder needs.

**The cost.** A producer may have to wait for another's transaction before it begins one in parts. Format 8 has the attribute, the request `Hold`, and
the reason `Held`. Until it is in force, a deadlock stays `503`. A log may have twice as much in flight while it is held.

**The tests.** The last four of `log/tests/logs/continued.rs`, `only_a_holder_that_waits_for_itself_is_deadlocked`, and a case in `gateway/src/http/decode/tests.rs`.

**A later attack on the fix** killed a feed among its parts, and had a standby take over while `write --replace` and another producer held the source too. Nothing showed early, and every hold ended.
But `write --file` waited its 10 s, 20 s and more in silence. It now says what it waits for (`test_a_load_that_has_to_wait_says_why`).
