# Bug 557: an apply dropped facts unasked

**Found by** a trial as a new user, who renamed a relation.

**How it showed.** `apply` succeeded, the new relation was empty, and a tenant's alarms all vanished. An empty network file did the same. Only `--preview` gave a hint.

**The cause.** A relation is known by its name, and nothing asked whether one that a revision lacks has rows.

**The fix.** Without `drop_facts`, a gateway asks the log of each source that loses a relation for its counts, and refuses with `409 has_facts`. That gives the operator a prompt answer, but proves nothing:
a revision may take minutes to build. So the step that made sources `alone` before a commit now also *closes* those relations. Gateways refuse inserts into them with `503`, the existing fence keeps out the gateways that have yet to hear of that,
and the rollout counts again after the fence. Rows discard the revision, which opens the relations again.

| option | why not |
|---|---|
| Count only at the gateway. | A write between the count and the cut is acknowledged and dropped. It is the planted bug `counting-rows-that-are-still-written`, in effect. |
| Close the relations when the revision is staged. | Their writers would get `503` for the whole build, and a revision would never be refused for them. The writers are the sign that the removal is a slip. |
| Count by the reports, which have each source's rows. | They are a second old, and are not by relation. |
| Have the source's log refuse rows for closed relations itself. | It needs a new kind of entry, and another to undo it after a discard. The fence does both by a catalog's version. |
| Let the registry check, as it does for queries. | It does not have the rows. |
| Really delete the rows with `--drop-facts`. | `rollback` brings them back today, which is worth more than the space. `clear` frees it. |

**Edges.**

- *A transaction in parts* is applied to the log's rows at once, while readers still see those from before. A `clear` in a first part made a full relation look empty. So a source notes its counts when a hold begins, and answers with the higher of the two.
  No snapshot is made during a hold, so nothing stored has changed. To refuse whenever the source is held was simpler, but would refuse at random beside a feed that writes other relations in parts.
- *A log that does not answer* gives `503`, and not `has_facts`, which would claim what is not known. `--drop-facts` asks no log, so a source that is lost for good can still be removed.
- *`up`* never changes the rules, so it needed nothing. *`recover`* already reports `rows_without_place`.
- A network that both drops facts and breaks queries gets one refusal with both lists.

**The cost.** Removing an empty relation now needs its source's log, and takes two more fences and counts.

**The tests.** `tests/system/revisions/test_facts_are_dropped_only_on_request.py`, and the race in `sim/src/removals.rs`.
