# The ids of webhooks

**The problem.** A receiver may drop a POST whose `webhook-id` it has had. That is right only if, whenever an event is applied again, all later ones are too. A snapshot in a replay is applied again on purpose, and so is an event that one sink sent whole and the next in parts.
[Bug 1005](bugs/bug-1005-old-ids-after-a-takeover.md) showed that a sink's memory cannot hold that state.

| option | |
|---|---|
| The lease's number in each id | Never wrong, and nothing to store. But each takeover would repeat what the receiver could have dropped, and a sink gives its lease up in every longer outage |
| A snapshot of the present in a replay | It takes nobody back, but passes held diffs, and merges all that is within the retention |
| Acknowledge nothing until the replay is over | A held diff would keep the cursor back for ever, and a successor may not get the same merged diff |
| **A number in the subscription** | Chosen |

The sink raises `series` before a snapshot or an event in parts, under its lease. So whatever becomes of it, a successor has no id from before. It acknowledges that event before it sends the next, so no replay within the series begins earlier.
A late repetition of the request only makes later ids new, which is safe.

That replaces the suffix of a replay, and the digest of the bounds in a part's id.

Ids of 0.8.0 cannot be kept, as they are the bug. So events that an old sink has posted and not acknowledged come once more under new ids. SIGTERM acknowledges them.
