# An interval index reads its small groups

## The problem
`auction(a, c, from, to), bid(_, a, p, t), from <= t, t <= to` gets interval indexes, though the key `a` leaves twenty bids. Each was a B-tree of all rows, and took two thirds of the case `auction`.

## The options
| option | |
|---|---|
| No interval index where there is a key. | A key with a million rows would be quadratic. A plan has no statistics. |
| A hash index, and a B-tree only of the groups with more than 64 rows. | Taken (`store/src/table/interval.rs`). |

A search goes by its group's present size, and the index is charged as before. So no verdict depends on the past, and no search is more work than it was.

## What it gained
CPU seconds on one thread for two million bids. Single runs on a busy machine, with equal sums.

| | before | after | differential dataflow |
|---|---|---|---|
| the load | 3.53 | 1.71 | 1.63 |
| 100 steps of 1,000 updates | 0.69 | 0.27 | 1.00 |
| 4 steps of 100,000 | 1.77 | 0.62 | 1.40 |
| peak MiB | 320 | 243 | 230 |
