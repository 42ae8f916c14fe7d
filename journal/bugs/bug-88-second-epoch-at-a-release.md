# Bug 88: A held source began a second epoch at its release

**Found by.** The review of 0.2.0.

## How it showed
A source was held during `trust-disk`. Long afterwards its producer ended the transaction, and every cursor became void again.

## The cause
The cut log learned a log's generation only from its head, which stays in the old generation while the source is held.

## The fix
The leader of such a source tells the cut log its generation, and the cut that begins the epoch records it. So a restored source that is held begins an epoch too.

## What it cost
Format 7 has the message `Held`, the entry `EpochWhileHeld` and a field in the cut log's snapshot. Until it is in force, the second epoch remains.

## The test
`a_source_that_is_held_as_a_disk_is_trusted_begins_no_second_epoch_at_its_release`, in `crates/log/tests/logs/restores.rs`.

## A later attack on the fix
It found that a source which was put back to before such an epoch acknowledged writes that no cut ever took. It had every entry that the cuts named, but was in an
earlier generation than the epoch recorded. From a still earlier copy it refused writes for good. The cut log's leader now tells such a source its generation, by the
message `Generation` of format 7, and the source's leader moves on to it. The test is `a_source_that_is_put_back_to_before_an_epoch_that_it_was_held_in_goes_on`.
