# Testing rules, and profiling them

## The problem
Tried as a new user would, a rule could be tested only by starting a cluster, and a slow one was found by taking rules out in turn.

## The form of a case
1. **TOML,** which the network file is. A row becomes `["acme", "db-1", 5432]` in an array in a table in an array of tables, and the order of
   writes and expectations needs one more level.
2. **Folders of `.facts` and expected `.csv`,** as Soufflé's own tests have. A case of five rows is then six files.
3. **Lines, with rows as `write` takes them and `watch` prints them.** Taken. A row of a failure can be pasted into the case. `load` and `write`
   read the other two forms, so what `show` prints, and a source's log, can be replayed.

Each expectation evaluates the network from scratch. By promise 2 that is what a cluster answers, so a case tests the rules and not the evaluator.

## Where a profile comes from
1. **From the examiner,** which evaluates a program from scratch at a cut. It would cost the programs nothing. But a rule that is slow for a
   deletion is often quick from scratch, and that is the one which people look for.
2. **Sampling, switched on by the request.** The slow cut has usually passed by then.
3. **Work alone.** The meter counts it anyway, but a unit that misses the cache takes many times as long as one that does not.
4. **Laps, always.** Taken. The clock is read once for each rule and table that had work in a step. A cut that brings a program no rows reads it never.
   Only the fourth was built. Its cost was not timed by itself; it is within the figures of the builds that came after.

The profile is fetched from the node when somebody asks. In every report it would have been some kilobytes a second from each of 800 nodes.

## Lines
A plan has no line numbers, so that a changed comment rebuilds nothing. A rule's number in its file would not do either: one new rule in
a file that 280 programs share would renumber the others, even in programs that drop it as unneeded. So a rule is named by its head's relation and
its place among that relation's rules, and the gateway looks that up in the text of the present revision.

## What is left
The time to commit a step and to collect symbols is charged to nobody. A step that never ends is not in the profile; `status` names its largest relation once it fails.
