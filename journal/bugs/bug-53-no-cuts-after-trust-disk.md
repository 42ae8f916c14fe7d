# Bug 53: No cut was taken after `trust-disk`, if a source had a backlog

**Found by.** The review of 0.2.0.

## How it showed
While the cut log was down, a source took 20 MB and changed its leader. After `trust-disk`, no cut was ever taken again.

## The cause
An epoch waits until each log's leader has applied all. That leader applied no more than 16 MiB until the next cut came.

## The fix
When the cut log has had a leader for two seconds and still no cut comes, a replica that neither follows a leader nor has applied all as one ignores that limit.

## What it cost
Such a replica holds the effects of its whole backlog in memory until the epoch begins.

## The test
`an_epoch_begins_though_a_source_has_a_backlog_and_a_new_leader`, in `crates/log/tests/logs/restores.rs`.
