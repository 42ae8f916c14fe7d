# Joins on computed values: tables that last for one join

**The problem.** Three bugs had one cause. A step of a join finds the same rows, or the same document, for many bindings, and the steps behind it work out the same values for each:
a parsed document ([1049](bugs/bug-1049-a-document-was-parsed-for-each-row.md)), the key in an element ([1050](bugs/bug-1050-elements-were-paired-with-every-row.md)), or a bound ([352](bugs/bug-352-an-interval-with-a-computed-bound.md)).

A fix has to keep what a deployed rule is charged, which values it counts as malformed, and whose work it is. Its work should not depend on the order of rows, which differs between copies.

## The options

| option | outcome |
|---|---|
| Store the values, in a relation or an index. | Built twice, and undone twice. Only this makes a small write cheap. But the planner knows no sizes, so it ended queries that had fitted. |
| Put generators first in the order. | Not built. It mends only the join from the page, needs another index and other reads, and walks arrays that no row joins. |
| Reuse the last document. | Not built. Accounts that alternate defeat it, and the work depends on the batches. |
| Hold the bindings back by their document, and release them together. | Not built. Its memory is the best bounded. But a held binding has temporary symbols, so a document would have to be parsed again behind each such step. |
| Keep what the steps give for each key, and hand that out. | Not built. It has to count malformed values as each pair would have, and a parsed document may be among what they give. |
| **Keep only which rows can fit, and run those through the steps again.** | Chosen. A mistake in the direction of too many rows costs only work. |

## The design

**The memo** (`engine/src/eval/join/memo.rs`) has the symbols that took 64 units or more to make. The first time, it notes a fingerprint of the arguments. The second time, it keeps the result.
So a storm of documents that are each joined once holds none of them, and a document costs two parses in any order of the rows. A recursion keeps its memo from round to round.

**A sieve** (`planner/sieves.rs`, `eval/join/sieves.rs`) belongs to a scan, or to the range over a document's members. The planner reads the finished code behind that step, and gives each step to the row or to the binding, up to a *tie*:
an equation, two comparisons, or `cidr_contains`. Sums of both sides are moved apart, as in `ip - first < size`. For a key with over 16 rows, the join runs the row's steps once, and sorts the results in an interval tree.
For each binding it runs the binding's steps, and looks up the rows. Either side may enumerate, which is how a page finds its addresses without a change of the order.

A row or a binding that meets a malformed value is paired with everything, as before. So the counts of those are exactly what they were.

Both share 16 MiB and a quarter of the free memory, up to 1 GiB. When that is full, the join goes on as it would without them, and starts afresh with its next batch of changed rows. Only then does its work depend on their order.

## Never dearer than the pairs

At first the planner guessed which steps one side could run without the other's tests. It guessed wrong ([1471](bugs/bug-1471-a-sieve-ran-steps-that-the-join-was-spared.md)).
To let a sieve spend what the pairs have spent would make the work depend on which binding comes first, and a fixed allowance for each row would leave long pages quadratic. Neither was built.

Instead a sieve runs a step only once the join is **certain** to. A binding goes as far as some row has come. A step of the rows that follows one of the binding is a *gate*, and the rows are run past it only when a binding has come there.
They start again for each gate, of which there are three at most. So the sieve does the sum of what the join would do the product of, up to four times. It uses the memo too, under keys of its own.
Behind the first test of both sides nothing is certain. There no step multiplies, and a value whose step would take 64 units is left to the pairs.

A join is then charged for its pairs, or a quarter of its sieves' work, whichever is more (`budget/tally.rs`). Neither is more than it would be charged without sieves, with two exceptions that are bounded by a constant.
One is those last cheap steps, once for a row or a binding. The other is a look ahead, which counts fewer survivors behind a sieve, and so may take the other branch.

## What it costs

- A join with sieves may do up to five times the work that it is charged for.
- A join with a sieve is not divided among threads, even if its groups are small.
- A key that is met only once has its rows' steps run twice for the rows that fit. The first step of a join from one or two changed rows therefore has no sieve.
- A small write still reads the other side once.

## How it is tested

Random rules run with their sieves, without them, and in the reference evaluator. The rows and the counts of malformed values must agree at each step, and the sieves may not be charged more.
`pairs.rs` has 19 forms of rule, whose work at 4,000 rows must be at most 12 times that at 500, in programs and queries, and for changes of either side.
