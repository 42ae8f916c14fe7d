# The argument in full

[The model](../docs/model.md) has the argument that a user needs: equation (1), and six steps. Each later mechanism had to be shown to keep that equation.
These are those arguments, as of 7f2135f5. "Step 2" and the like refer to the model's steps.

## Causes

A transaction that is `alone` has a **stop** before and after it: a position at which a cut must end. Stops are a function of the source's log, so every replica finds the same ones as it applies.
Whenever a replica tells the sequencer of a position, it also tells it of every earlier stop that no committed cut is known to have reached. So no leader of the cut log passes one, whichever replica it has heard.

The cut that ends at the second stop moves no other position, not even the registry's, and records its **cause**. By (1) its diff is then value(c) − value(c − 1), and those differ by that transaction alone.

## Relays

Most cuts bring a reader no rows. In a large network, such *bare* progress goes through a **relay** instead of each link, and rows never do. For each subscription, the publisher tells the relay
the last progress that it `sent` on the link, and an `upper` with

    the subscription has no rows, no mark and no first cut of a branch after `sent`, up to `upper`          (2)

The reader moves to `upper` only once `sent` has come on that very link. That is the progress which the publisher could have sent there itself, so step 2 holds as it is.
The floor goes along. A program that sleeps passes a new one on only when it next wakes, and until then its readers keep more history than they need.

A relay also answers for a program that gets no rows, which then need not run. The program says that it has written cut k, and names its subscriptions. If each of its inputs has
`sent ≤ k`, then by (2) none changes from k up to the least of their `upper`s. Its outputs are a function of its inputs, so they do not either, and (2) holds that far for each reader that has been served through k.
A program does not offer this while anything else could change its outputs: within a gap, while it replays, or if it has workers. A fence or a restore begins a branch, and so reaches every program on its own links.

Everything that a relay says follows from what it was told, and stays true however late it arrives. It stores nothing. When it is silent or gone, readers ask their publishers for all progress again.

## Gaps

A program that outgrows its memory or its limit of work at some cut has no value there. It has a **gap**: the cuts from that one up to, but without, the one at which it is
evaluated again. A program or a view that reads it has the same gap. Within a gap the value is defined to be no rows and a **mark**, so (1) still holds,
cuts go on, and the floor rises:

    value(a program's output, c)  =  the mark alone, if c is in a gap of its own or value(an input, c) has the mark

**No glitch.** An output without the mark is the rules over inputs without the mark, so by induction it is what it would be if no program could fail.
A query is not evaluated at a cut at which one of its views has the mark, and a watch has no event at a cut at which one of its queries is not. Its next
event is the difference between two cuts outside the gaps, which is exact by (1). None of this depends on where the gaps are. A reader that changes copy
says whether its last cut has the mark. If the new copy agrees, both have the same value there, and step 2 holds. If not, the reader starts afresh.

**The same diffs.** Both ends of a program's own gap are entries of the cut log, so its copies and any replay have the same gaps.

- A gap *begins* at a cut that is already past. The cut log's leader records it only when no copy can have finished that cut: each has reported a failure
  at it or before it, or one has failed there beyond the margin that any copy can have had. While one copy goes on, another that has failed counts as down.
- A gap *ends* at the cut that records its end, once a copy has reported that it could evaluate the inputs again. A copy passes a cut of an open gap
  only after the leader has told it of that cut, so none passes the end.

A recursion without an end fails at the same cut in every copy. At the very edge of its memory, one evaluation may finish a cut at which another would fail.
So a copy that starts has that margin for all cuts that were taken before, and fails at the first new one. Where a failed cut may have been served, as a copy is silent or a `ulimit` has been lowered,
the gap begins at the cut that records it. That cut is a *fence*: it begins a branch that names the program, and no copy takes it in before the leader has told it of the gap.
If a served cut came to be within a gap all the same, whatever was derived from it would be rebuilt, and a cursor there refused. That costs a snapshot, and never a wrong answer.

### One tenant's gap

A program **keeps tenants apart** if some of its relations have a column for the tenant, and the rest are *common*. A rule that reads such a column has the same variable there as in its head's,
and takes it from an atom that is not negated. So a common relation follows from common ones alone, and for any set T of tenants

    the rules over the inputs without T's rows  =  the rules over the inputs, without T's rows          (3)

Such a program may have a gap for one tenant, whose mark is that tenant's name. If T are the tenants that have a gap of their own at c, or a mark in any input there,

    value(a program's output, c)  =  T's marks, and the rules over value(each input, c) without T's rows

A reader that does not find the tenant in the same column takes any mark for one of all. So do a public view and the operator's queries. One that reads only common relations ignores tenants' marks.

**No glitch.** By (3) and induction, an output is what it would be if no program could fail, less the rows of exactly the tenants that it marks. So the marks at a cut determine the value there,
and a reader that changes copy compares them as before. At a fan-in T is the union over all inputs, so a tenant that one arm lacks is left out of the others. A tenant's query is not evaluated where a view has its mark,
and reads no other tenant's rows.

**The same diffs.** The cut log has both ends of the gap, on the same terms as above, and the tenant's name. A copy only proposes that name, by sampling its work and its rows. A wrong one costs time: the cut fails again.

A copy also stops at a cut of which one tenant has taken over a second, a **delay**. That depends on its clock, so it is never beyond a margin, and a replay has no such limit. The leader asks the other copies to stop
there too, and records the gap once all have. If one has finished the cut, the first replays it. Whether the tenant's rows fit the program is decided by its trials, which count.

## Revisions

A **revision** is one network. It is committed by an entry of the registry, and so is in force from the first cut, N, that includes that entry. Like a
position, that is the same for everyone and for ever. A program whose rules or inputs change becomes another program, with a stream of its own. So a
program's value does not depend on the revision, and steps 1 to 4 stand as they are. Only a view does:

    value(a view, c)  =  the union of value(r, c), over the relations r that the revision at c gives it

**No glitch.** Everything downstream of a change is new, so the relations of one revision are derived by that revision's rules alone, on every arm of a diamond.
A query evaluator takes no view beyond the cut to which it has read the registry, so it knows of N before any view passes N − 1. For a view that changes,
it also follows the relations gained and lost, and counts their difference. Both stop at N − 1. Then it follows the new relations, and

    delta(N)  =  (new(N − 1) − old(N − 1))  +  (new(N) − new(N − 1))  =  value(N) − value(N − 1)

So (1) holds for the view, and to steps 5 and 6 the cut N is like any other. Marks are counted like rows, so a revision can end a gap, or begin one.
The entry that commits a revision also fails the queries that it breaks, and the registry refuses any later one over a view that is gone.

**The same diffs.** A new program's stream begins at a cut before its revision was staged, or at the floor: its `since` is at most N − 1 for as long as the floor is.
A replaced program's stream reaches N, and is kept until the floor is there. So a replay from the floor finds every stream that it needs, and repeats each switch.
Nothing above depends on when the commit is made. One that comes before the new programs have caught up only makes tenants wait, and a revision that is
never committed is in force at no cut.

## Subscriptions

A subscription's queries are entries of the registry, so each cut has one set of them. The cuts that have the same set are a **span**, which is served as a watch. At a span's first cut the event has
the diffs of the queries that stay, and value(c) of those that are added. A gateway sends no event of a cut before the registry has told it of all changes that the cut includes.
From where a failed query's diffs end, a span has no events, like a gap. A deleted query is evaluated until the floor has passed the end of its last span, so a replay has the same diffs.

## Restarts

No evaluation's state is saved. A program loads its inputs at the last cut of its own stream. A query evaluator keeps its diffs on disk, with a **manifest** that names a cut k which all its tenants
had passed. It loads the registry and the views at k, and keeps the diffs up to k. An answer is then a stream whose base is k, and (1) holds for it: the snapshot is value(k) by steps 3 and 5, and each
kept diff was value(c) − value(c − 1) when it was made. That needs the cuts up to k to have the same values as they had then:

- **The same history.** The manifest has the epoch and the branches of its cuts. If the registry's stream has others, it is discarded.
- **The same gaps.** Outside its gaps a value does not depend on where they are. So it is enough that each view is in a gap at k now if and only if it was then. If not, the manifest is discarded.
  It has each query's gaps up to k, and the last answer of one that is suspended at k, from which the diff at the gap's end is made.
- **The same revisions.** The registry at k names the one in force there, and the manifest has the first cuts of the earlier ones.
- **No diff twice.** A tenant or its fork may have been beyond k. Those diffs are passed over, and made again.

Without a manifest, or once the floor has passed k, the evaluator replays from the floor. Either way each diff is the difference of two values, so a subscriber gets the same ones.

## History never goes back

All of the above needs a position and a cut to name the same rows for ever. Raft promises that for disks that do not go back. Here any disk may, and a
server cannot tell an old one from a restart. The three servers that share some logs are a **set**. A process takes part only once it has a **tenure**,
and it takes that only after the following. If a step fails it waits, and the other sets change nothing either.

1. **It hears both mates.** Whatever it may have forgotten, one of them knows. It catches up with them before it votes. That is enough for one bad disk. In a pair, it need hear only its partner.
2. **Two of the three folders are sealed.** A folder is **sealed** when it has all that its seat has ever promised: when it has caught up, or is the first in its seat.
   A founder's is the first, and so is a newcomer's, since the other two have taken over before a server moves. Copying a folder breaks its seal, and one that finds entries
   to be missing counts as unsealed until it has caught up. So does one whose server, as a mate knows, has since had a tenure in another folder, and one in which another server ran last.
   A commit is on two disks, and any two of three share one. So two sealed folders have every commit.
3. **Unless both mates have caught up, it holds a roll call,** as a snapshot of a volume keeps its seal. It hears two sealed servers of the cut log, and one of those
   hears two of every set. The logs must have every entry that a cut names. The cut log and the registry must have every cut and catalog that any of them knows.
   Whatever a subscriber has seen was in a cut, and that is on two disks of the cut log. So no set that has gone back alone can go on without it.
   A server that has moved since the snapshots is not dialed, so its host calls all others. Its catalog counts too, unless the set has taken a branch without that server.
4. **If another mate is starting too, it begins a branch:** a random id, with the terms, the log ends and the incarnations from which the set goes on. Nothing can be committed
   meanwhile, and every member syncs the branch before it has a link to the server that began it. So a folder that lacks a branch, and has gone beyond its start, is of another
   history. It gets no link, and its word of moves is not believed. A set that has taken a branch must also pass every later roll call with something beyond it.

Steps 2 and 3 keep a second history from beginning. Where every witness has gone back, step 4 keeps the two apart.

## What the argument rests on

- **Committed entries never change,** by Raft and the section above. Of two processes that claim one seat, the later must get the later tenure. Its mates see to that, or the clock does if they have not heard of the earlier.
- **Damage is noticed.** Each block of derived data has a checksum and names its place, so a missing or stale block is a hole and never "no change".
  A start reads the newest blocks, and cuts the stream back to before a hole among them. Older ones were synced before a manifest named them, and are checked whenever they are read.
  A node that finds one damaged discards all that the manifest names, and stops before it has sent anything of that block.
- **A cut's number is not used twice.** A cluster that is restored from a backup has a new *epoch*. Streams and cursors carry their epoch, and nothing crosses from one to the next.
  If all volumes go back at once, numbers are used again unnoticed. So each leader of the cut log begins a branch of cuts, under a random id. A cursor names its cut's
  branch, and a stream names the branches of its cuts. A node that holds a cut of an undone branch stops, and rebuilds.
