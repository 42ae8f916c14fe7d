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
cluster that query now reads as `409`, and the program goes on. A program's row of more than 4 GiB still stops it.
