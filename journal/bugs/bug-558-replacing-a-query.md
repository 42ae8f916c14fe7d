# Bug 558: the console's Replace lost a query's subscriptions, and a stalled answer looked live

**Found by** a trial of the console as a new user.

## Replacing

**How it showed.** After Replace, a subscription that named the query no longer had it, and its readers got no more diffs.

**The cause.** Replace was a `DELETE` and then a `PUT`. The first takes a query out of its subscriptions, and a failure of the second lost the query. The API had nothing better.

**The fix.** `PUT …?replace=true` is one entry of the registry (`registry/src/replacement.rs`). It checks every quota first, and then deletes the old query and registers the new one at one position, in every subscription that had the old.
Readers need nothing new: a name that is both `removed` and `added` in one event was already possible.

| option | why not |
|---|---|
| Let any `PUT` of other rules replace. | Programs rely on the `409`, and two of them could overwrite each other's query unnoticed. |
| Keep the query's id, and send the difference of the two answers as an ordinary diff. | Every cursor, saved answer and replay would need to know which text it is of. And the columns could not change. |
| Refuse other columns while a subscription has the query. | The only way round would be the gap again. Readers discard a removed answer, and can ask for the columns at a cursor. |
| Have the Postgres sink make its table anew for other columns. | The table may have the user's keys, triggers and grants. It exits before it changes a row, says what to do, and goes on from its cursor once the table is dropped. |

A plain watch ends, as after a `DELETE`, since its events cannot say that an answer starts afresh. A failed query is replaced by its own text too, which gives it a new start without leaving its subscriptions.

**The cost.** In a subscription, the old query is evaluated for one more retention, within the tenant's quotas, as any deleted member is.

## An answer that is held back

**The cause.** The page asked with `stale=ok`, showed the cut's time in faint type, and took comment lines for signs of life. It asked for no notices, and ignored `stale`.

**The fix** (`console/freshness.js`). A healthy stream has an event each second, so after 5 s without one the page says that the answer is held back, with the time of its last cut. That covers every cause, and compares no clocks.
An answer that advances but is over 30 s old by the gateway's `Date` header gets the same notice. The browser's own clock was not used, as it may be off by minutes. `waiting` events and `stale` sources are shown too.

**The tests.** `tests/system/subscriptions/test_a_replaced_query_keeps_its_place.py`, `sinks/test_a_sink_follows_a_replaced_query.py`, three in `tests/test_console.py`, and a story in `sim/src/subscriptions.rs` with a planted bug.
