# Why a row is absent

**The problem.** A tenant's first question is why it can *not* connect. `why` explained only rows that hold, and for a tenant it ended at the view.
The aim: delete one fact, ask about a row that has gone, and find that fact in the tree every time, and among the first five leaves nine times in ten.

## What is followed

| | names the deleted fact |
|---|---|
| each rule's first failing literal | 36 of 85, in a prototype on AWS networks |
| also each atom that matched with a column left open (**chosen**) | 85 of 85 there |

The first finds a route, but the wrong one. It is kept as the planted bug `following-only-atoms-that-fail`.

A deleted fact can also act through a negation, a `count` or a subsumption. So a row that is in the way gets its own `why`, whose negations are again asked why not,
and whose aggregates say why they have no further way. The walk is the search of `why`, with its indexes and its order, and reports where that would backtrack.

A test changes one fact under random rules, and follows the steps without a cluster. At its 21st seed it found a bug that 280 trees in the simulation had not: in a table of
a few rows, an argument such as `x + 1` is checked only after the row is taken, so the atom passed for matched. It has since reached the fact for 4,273 rows of 2,000 programs.
Its first version had no bound. Working backwards need not end, as `r(x) :- r(cat(x, x))` shows, and it took 74 GB. The examiner's search has bounds on work, nodes and bytes.

## Which cause comes first

The prototype had 42 leaves at the median, and the tree's shape does not say which of them matters. The history does.

| where deletions are found | |
|---|---|
| in the sources' logs, as writers are | not built: a `clear`, or an insert that replaces by key, does not list what it deletes, and a fact that never was there costs the whole log |
| in the sources' streams (**chosen**) | they have each cut's net effect, and a publisher selects one tenant's rows. The log is read only back to that cut, for the transaction |

Recency alone would blame whatever was deleted since. So the views' streams are read too, and a fact that went at the cut at which a view lost a wanted row comes first.
An archive has no streams, so there the order is by the tree alone: the fewest steps that ask for another row where some match.

`why` stops growing at its `limit`, downstream first. Here that would keep the steps and lose the causes. So the search has a limit of its own, of which each program may use a third
of what is left, and `limit` only selects the paths to the best causes afterwards.

## Opening the trees to tenants

Filtering the operator's tree would leak by what is left out. Instead each program is evaluated over the tenant's rows alone, so the tree cannot depend on another's.
The simulation checks that it stays the same to the letter while another tenant writes. What remains is the relations without a tenant column.

| | |
|---|---|
| show them whole, unless a sign says that they have tenants | the first version. In `host(t, vm, s) :- machine(vm, t), placed(vm, s)`, a tenant could ask where another's machine is. And `!j(_, x)` beside `j(t, _)` made a tenant's relation pass for shared |
| show only what the tenant's own rows lead to | "Let a tenant see of shared relations only what its own rows lead to". With `block(t, lo, hi), nic(vm, ip), lo <= ip`, the failed test gave another's address (bug 870) |
| and refuse rules that pick them by a comparison | "Refuse explain where a comparison picks a tenant's share of a shared relation". Five more shapes showed that address, such as `nic(vm, ip), block(t, ip / 1000)` |
| refuse them unless a public view has them (**chosen**) | the tree is a function of rows that the tenant may read anyway. A table of ports or prices needs one more view |

Three guesses at who owns such a row were each broken within minutes. The rule that replaced them needs no guess, and removed some 300 lines.
One leak was left (bug 874): rows deleted before a revision made their relation public were named as deleted. A tenant now gets such rows only from its cut's revision.
Its price is that a schema like the reference's, where only `machine` names the tenant, cannot have `explain`.
Where every relation has its tenant, an attempt to break it compared 540 requests on 36 programs, before and after another tenant's rows came and went, and found no difference.

## On the reference

On an otherwise idle virtual machine with 32 cores (AMD EPYC), with `bench/run --seed 8301 --batch 1000 --no-oracle --no-peer --why-not quarantine`, in turn with the same build unasked.
The operator asks, one question after another, about rows that answers have just lost. The aim was 2 s, with no delay to diffs.

| seconds of traffic | questions | median | longest | diffs: p99 | unasked, for 25 s |
|---|---|---|---|---|---|
| 25 | 17 | 0.62 s | 0.97 s | 75 ms | 46.5 ms |
| 25 | 12 | 0.62 s | 1.06 s | 70 ms | 48.3 ms |
| 125 | 87 | 0.90 s | 2.13 s | 158 ms | 44.7 ms |

A tree had 275 nodes in 55 programs at the median, as every arm of each union is asked. So programs that do not read each other load their inputs together; what that gained by itself was not measured on an idle machine.
As with `why`, the time grows with the history.

Diffs were delayed. The likely cause is that loading: a log server then has a dozen readers, and served each 16 blocks before it turned to writes again.
Such readers now get one block a turn ("Serve an explanation's many loads in short turns"). The table is from before that.
