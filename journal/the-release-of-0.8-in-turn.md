# The release of 0.8.0, in turn with 0.7.0

The builds are 48509a76 and ab312796, on 32 cores, with 12 s of traffic and seed 2027. The oracle was left out. The rows are in the order of the runs, and times are in ms.
*Withheld* is how long the machine waited for its host's processors, over a run of about 170 s.

| build | withheld | `ledger`: storm; restore | calm median; p99 | the reference: storm; restore | calm median; p99 | its cores; MiB |
|---|---|---|---|---|---|---|
| 0.7.0 | 48 s | 2,520; 2,230 | 147; 463 | 1,470; 1,740 | 19; 63 | 17.3; 5,476 |
| 0.8.0 | 243 s | 1,870; 2,490 | 703; 1,460 | 1,290; 1,940 | 49; 120 | 14.0; 6,370 |
| 0.7.0 | 161 s | 4,030; 2,940 | 449; 885 | 1,600; 1,880 | 63; 354 | 14.2; 5,280 |
| 0.8.0 | 155 s | 2,760; 3,200 | 706; 1,360 | 1,370; 1,790 | 38; 94 | 14.4; 6,589 |
| 0.7.0 | 7 s | 1,950; 1,830 | 214; 520 | 1,410; 1,700 | 25; 63 | 17.3; 5,337 |
| 0.8.0 | 7 s | 1,230; 1,460 | 136; 780 | 997; 1,440 | 23; 54 | 13.7; 6,530 |

`ledger` broke the check of 2 s in the first four runs. Every other check held. The reference on eight cores fitted only into the last pair: 199 and 686 ms for 0.7.0, and 116 and 211 for 0.8.0.

- Storms are faster in each pair. Their restores show no gain beyond the spread.
- **`ledger`'s calm p99 is worse in each pair,** also in the quiet one. The cause was not traced.
- **The reference's storm takes 22% more memory.** That was not traced either.

## Beside the first version
The reference without storms. Only the last two were [run in turn](the-tail-of-the-reference.md); the first is [an older run](the-release-in-turn.md), without batches.

| | cores | p99 |
|---|---|---|
| 120aab13 | 22.7 | 669 ms |
| 0.7.0 | 14.8 | 42 ms |
| 0.8.0, at fb729b67 | 10.9 | 36 ms |

## An hour
`bench/soak --minutes 60 --scale 0.03` ran f1daa300 with a retention of a minute and 120 revisions, on a busy machine. Medians of each ten minutes:

| up to minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| memory, MiB | 1,156 | 1,275 | 1,304 | 1,233 | 1,273 | 1,284 |
| disk, MiB | 53 | 54 | 54 | 54 | 54 | 54 |
| open files | 14,731 | 15,294 | 15,623 | 15,330 | 15,365 | 15,392 |

All stayed level, and the oracle agreed at 252 cuts. **The audit failed all the same,** as one `apply` found no gateway that heard cuts. Another process had then taken all of the machine's memory, and the kernel ended it 4 s before that revision came into force.
