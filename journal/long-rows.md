# A long row stops no node

## The problem
A row is never divided, and a record held at most 128 MiB, which is twice the largest transaction. But a rule can make a row of many symbols.
On a real cluster, a query that repeated one symbol of 3 MiB in 64 columns ended its evaluator again at every start. A write of 45 MiB
did the same to a program with `w(x, x, x) :- b(x).`

## The options
1. **Limit the length of a symbol in a write.** The interface promises no such limit, and with 1,024 columns it would have to be 128 KiB.
2. **Divide rows among records.** Every reader of a stream, a spool or a watch would have to join them again.
3. **Let a record hold all that its header can announce,** which is 4 GiB. A stranger's records are limited apart, to 64 bytes.
4. **Give a query up if its answer has a longer row than before.** A program cannot be given up, so this does nothing for one.

## The choice
The last two. A query keeps the old limit because an acknowledged answer goes through the registry, which all tenants share. On the same
cluster that query now reads as `409`, and the program goes on.

## A program's row
One of more than 4 GiB still stopped its program. With 128 columns, a write of 33 MiB did so eleven times in 90 s, and no later write got through.

- **A row that is too long derives nothing,** like an expression without a value. Three evaluators would have to measure every row of an output, and
  a tenant would get an answer that the rules do not give.
- **Continued records** only move the line to the machine's memory: 1,024 columns of 64 MiB are 64 GiB.
- **`check` refuses what it cannot prove safe.** That is any output with 64 columns of symbols, though hardly any will ever see a long one. A warning would prevent nothing.
- **Taken: the first option above, but from the network.** A symbol may be 2 GiB divided by the most columns of symbols in any output that depends on its source.
  `cat` stays below that and `substr` only shortens, so no row can be longer. The write answers `413` and changes nothing.

So the rules mean what they did, in both engines, in `eval` and in the reference evaluator. A network without an output of over 32 such columns refuses nothing
new, and a body of up to 1 MiB is not even looked at. On that cluster 33 and 17 MiB are now refused. 16 MiB make a row of 2 GiB, which reached the next
program in 21 s with either engine, in a debug build on a busy machine. Its own program took 6 GiB for it.

The operator can still write a constant of many megabytes into a rule, and repeat that.
