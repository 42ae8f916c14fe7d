# Bug 451: a runaway that every copy replays has no turn

**Found by** reading, beside [bug 448](bug-448-a-restarted-copy-follows-a-runaway.md).

**How it showed.** A tenant writes a runaway, and all copies of the program restart before its gap is logged. The other tenants wait until the replay has exceeded the program's limit of work. No answer is wrong.

**The cause.** A replay has no turns, as its cuts may have been served.

**The fix.** A heavy cut beyond the worker's last [permit](../permits.md) has not been served, so tenants have turns in a replay from there on. The copy goes by its first notice, as later permits are those of live copies.
For that the permits had to be complete, in two places:

- The cuts before format 11 have none, and now all count as permitted.
- A process asked for none while no view made turns useful, though a later one might have turns. It now always asks.

Such a turn has twice the usual work. A gap at a served cut would void cursors, and this way two evaluations must differ by a factor of four for that.

**The cost.** A program that keeps tenants apart waits for the permits of its heavy cuts, even if no view gains by its turns.

**What is left.** A runaway that was written under 0.6.0, and is first met after the upgrade, has no turn. Nor has one in the first cut of an epoch that began before format 13. Either may have been served, and nothing records that it was not.

**A lead.** Before the fix of bug 448, the cramped seed 21 with `--tenants` spent over 25 minutes in one evaluation, and was stopped. A worker that was far behind had just taken a tenant back. It may have been a load without turns, which the simulation cannot interrupt. That was not established, and the seed has since shifted.

**The tests.** `tests/system/programs/test_a_runaway_that_every_copy_replays_has_a_turn.py` was seen to fail with 350a23fa, with one copy and with two. Its last test upgrades a cluster in which 0.6.0 has served a long cut.

## In a load

**How it showed.** After a restore, or at the end of a failure for all, one tenant's runaway kept the others waiting for up to 64 times the limit of work, and `status` named nobody.

**The cause.** A load had no turns, as it has all of each tenant's rows, and as another copy may have finished its cut by a small step.

**The fix** is in `program/src/load_turns.rs`. Every copy loads at the first cut of an epoch, and at the end of a gap for all, so there a permit says as much as for a step. The first cut of an epoch is the floor, and now needs a permit all the same.
The turn is twice the usual work, and two units for each byte of the load. That part is multiplied by one more than the tenants that the cut has set aside, so that many large tenants do not cost a load each. To multiply all of it kept the others waiting for minutes behind 20 runaways. A join runs up to 16 runaways side by side, so a load that ends for one also names those that have taken three quarters of their turns. The trials of a failed program have that turn too.

**The cost.** A lawful tenant beyond that turn is evaluated two or three times after a restore, and the others load once more. A heavy first cut waits for its permit.

**The tests.** `tests/system/programs/test_a_runaway_in_a_load_stops_only_its_tenant.py`, and `the_first_cut_of_an_epoch_needs_a_permit_unless_it_began_before_format_13` in `sequencer`.
