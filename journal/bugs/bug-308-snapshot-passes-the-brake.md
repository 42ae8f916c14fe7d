# Bug 308: a silent snapshot passes a held diff

**Found by** an independent test of the clients and connectors.

**How it showed.** A sink was restarted with another `--table` for one query. It took a snapshot without a word, and so emptied the table of another query, whose diff was held. A dropped table, a deleted cursor, and a receiver that answered `409` with `null` did the same.

**The cause.** A target said "no checkpoint" both when it was new and when it was damaged. The check of `hold_above` was only on the path of errors.

**The fix.** One function, `Brake::choose`, now decides on every snapshot. A target without a cursor counts as new only while the subscription has nothing acknowledged and nothing held. The need for a snapshot is no longer remembered, but found anew at each attempt.

**The cost.** With `hold_above`, a new target for a subscription that has been read needs `--resnapshot` once.

**What that left.** A command that was restarted with `--resnapshot` gave the order anew, and passed whatever was held by then. A restart and an operator's order are the same command in the same state.

**What was built, and undone.** `--resnapshot=CURSOR` counted only while the subscription was held or acknowledged at that cursor. And `cutwater_sinks` said whether the last event had come from a command with the bare flag; if so, the next bare flag lapsed, and the warning named a cursor. An independent test of that found three faults:

- A sink that was killed between its snapshot and the acknowledgement found the subscription still at that cursor. Its restart passed a later large diff, though the manual called that command safe.
- The cursor that an error named was stale once the sink had exited, as it acknowledges on the way out.
- A held merged diff ends at a later cut for each new stream. So no cursor that a warning named ever held, and the operator could not get past it with the flag.

The first two could be mended in the sink. The last shows that a cursor does not name a held diff, so the option and the lapse were both removed. Neither had helped a webhook's sink with the bare flag.

**The fix of restarts.** The subscription remembers a digest of the flag of its last sink. A sink sets that under its lease, before it applies any event, so no kill comes between a snapshot and its record. With `hold_above`, an order lapses if the subscription already has its digest. `--resnapshot=WORD` makes a new one. The word means nothing, so it cannot go stale as a cursor did.
A sink without the flag clears the record, so "run it once with `--resnapshot`" works each time as before. A sink that exits before its snapshot has taken effect clears it too, so the operator can mend a table and repeat the command.

**The cost of that.** An acknowledgement and a subscription have one more member. Two snapshots in a row need a word, and so does one whose sink was killed before it took effect.
If one of two sinks has the flag in its command and the other does not, the flag counts again after each turn of the other. That cannot be told from an operator who runs the sink by hand for a second time, beside a standby.

**The last fix: the order is no flag.** Each attempt above tried to tell a restart from an order, which are the same command. Now `cutwater subscription resnapshot` is an entry of the registry, and the flag, its digest and its rules of lapsing are gone.

A stored order for "a snapshot of the present" would still pass what was written while the sink was down, or between its snapshot and the acknowledgement. So the order is a position, and its snapshot is of the first cut that includes that.
To take it twice does no harm, and the gateway serves it to any reader that is before that cut, so a running sink or client needs no restart. An acknowledgement that includes the position spends it.
Once the floor has passed the cut, an order of a subscription with `hold_above` lapses. A sink whose target is of no use asks with `after=resnapshot`, and exits if that is refused. Entries `NoteResnapshot` of format 11 keep their replies, and store nothing.

**The tests.** `tests/system/sinks/test_brake.py` and `test_an_old_order_passes_no_held_diff.py`. Those of the flag's restarts were replaced by the same stories with an order.
