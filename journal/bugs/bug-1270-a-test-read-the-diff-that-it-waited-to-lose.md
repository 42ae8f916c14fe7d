# Bug 1270: a test read the diff that it waited to lose

**Found by** a run of all checks, in which `test_a_released_diff_is_sent_after_the_whole_history_has_been_replaced` failed once.

**How it showed.** A watch after a cursor that had just been acknowledged gave no event.

**The cause.** The test learns that the quota `history` has taken a diff of 20,000 rows by resuming before it, until it comes merged. If the quota takes the diff while that is being sent, the stream breaks within the event.
[The interface](../../docs/interface.md#watching) allows that, and the next request gets the merged diff. With no pause between the requests, and a look at each response, 8 of 48 trimmings broke a stream. All eight had the status 200 and
part of the plain diff, and none of 6,756 requests got an error or a `410`.

**The fix** is in the tests. `merged_diff` of the harness tries again after a break within an event. It fails at any other status, error or end, which the test's `read` had hidden. Three tests in `cursors/test_retention.py` polled in the same way.
To spare a diff that is being sent was not tried: a reader that stops would then hold a history beyond its quota.

**A lead that was something else.** The acknowledgement of a released diff can get `410`. Random releases, pauses and restarts, with a retention of a few seconds, showed that in four of eight runs. Each time the reader acknowledged over a retention late, and had released a later diff meanwhile.
Only the last release keeps its pin, as each pin takes room in `saved_answers` from acknowledged cursors. Nothing is lost: the earlier acknowledgement stays good, and the clients go on to the next. The manual promises it of every held diff, so this is bug 1271, which is open.

**`feeds/test_silence.py`** demanded that a source is stale exactly from 2,000 ms on by the events' `time`. The steady time counts too, and is read and rounded apart from that. It still must be stale from then on, and may be from 1,900 ms.
