# One rule for the cursors of watches and subscriptions

**The problem.** Bugs 299 and 324 to 327 arose where subscriptions did again what watches do. A subscription's acknowledgement was resolved in its HTTP route, with a tip of its own, and a
watch's in the role. A reader fell back on the acknowledged cursor as soon as its own was below the floor, and a watch only once both copies had refused it.

**The options.**

- *Make every watch a nameless subscription.* One path, but each watch would need a record in the registry, or a copy of its logic in the gateway.
- *Let the registry decide.* It knows neither branches nor gaps, nor what an evaluator's history still has.
- *Let the two differ only in their lookup.* Each gives its queries and an acknowledged cursor, and all that follows is shared. This was chosen.

| question | where it is settled |
|---|---|
| Which cut does a stream resume from, and does it fall back? | `gateway/src/role/watch/resume.rs` |
| Can the answers there be had? | `query/src/subscribe/watch/merged.rs` |
| May a cursor be acknowledged? | `gateway/src/role/watch/acknowledge.rs`, and for its age `Registry::is_too_late` |

**The cost.** An acknowledgement that moves nothing now fetches the subscription's members too. Every one asks the cut log once less.

## Leads that were no bugs

- **`Versions` never forgets a tenant.** Its count must stay, or a request that was given up at version 0 would be current again. It keeps at most 4,096 hashes for each, and only whoever issues tokens can make tenants.
- **The clients ignore `cursor_gone` for an acknowledgement.** All three do, on purpose: a slow reader's later cursors can be acknowledged. They take the lease as renewed, which is now true of every such refusal. It was not for a cursor that failed its MAC.
- **A diff that is held beyond the retention** is settled with [bug 323](bugs/bug-323-a-released-diff-was-held-again.md).

## A failure that is not explained

`test_a_watch_with_progress_goes_on_after_it_was_suspended` failed once with this change, at a load of about 90: the command printed nothing for 60 s after it was continued.
In 64 further runs, most with the stop moved around an acknowledgement or with nodes paused, it passed each time. It also passed 16 times without the change.
