# Bug 1421: an order that lapsed ended a held reader with `410`

**Found by** the simulation's `nothing_gets_round_a_hold_in_a_replay`, at 2 of about 130 new seeds.

**How it showed.** A reader was held for longer than the retention. A snapshot was ordered while a program had failed, so the order lapsed. The stream ended with `cursor_gone` and "start from a snapshot", though the reader's acknowledged cursor was good.

**The cause.** A reader that turns to an order forgets its queries, and finds them again by its cut if that lapses. Progress that was withheld had taken that cut beyond the acknowledged one, the floor had passed it, and the registry had forgotten which queries the subscription had there. The gateway then refused the stream as if its client had asked for that cut.

**The fix.** Such a stream is interrupted, as is any other that falls below the floor. The client's next request names its own cursor. A stream that has never had a place is still refused, or its client would come back for as long as the order lasts.

**The test.** `test_an_order_lapses` in `tests/system/subscriptions/test_a_reader_that_is_held_beyond_the_retention_goes_on.py`.
