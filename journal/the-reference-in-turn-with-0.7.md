# The reference in turn with 0.7.0

`bench/cost --seconds 15 reference`, with 48509a76 and 2008e03f in turn, and the later build's driver for both. The cluster had 24 of 32 virtual cores, and the clients 8. Every check held; the oracle was not run.

| | 0.7.0 | 2008e03f |
|---|---|---|
| cores | 15.11, 14.64, 15.37 | 10.09, 10.95, 10.62 |
| a diff's median, ms | 22.3, 24.8, 16.5 | **33.8, 37.0, 34.7** |
| its p99, ms | 66.7, 64.3, **30.4** | 44.8, 53.9, 45.9 |
| an acknowledgement's median, ms | 6.6, 6.7, 5.1 | 6.8, 8.0, 7.3 |
| cuts a second | 311, 268, 340 | 65, 65, 65 |
| CPU seconds that the host withheld | 27, 25, 1 | 1, 21, 1 |

The cores have fallen by 30%, mostly by [the pace](a-beat-and-a-pace-by-load.md), and the median has paid for that. No gain in the p99 is shown: it follows what the host withheld, and in the one undisturbed pair 0.7.0 had the better.
Of the 10.6 cores, programs take 4.0, log servers 2.5, gateways 2.1, evaluators 1.3 and relays 0.8.

## Again, at 4d74af94
`bench/cost --seconds 12 reference eight`, three runs each in turn, with seed 2027 and every check but the oracle's. The clients stalled for over 120 ms in both runs of the first pair of `reference`.

| | 0.7.0 | 4d74af94 |
|---|---|---|
| the reference: cores | 15.7, 15.3, 15.2 | 10.9, 10.5, 10.3 |
| median, ms | 19, 16, 17 | 36, 35, 35 |
| p99 | 64, 31, 32 | 114, 57, 47 |
| on eight cores: median | 150, 139, 170 | 183, 126, 126 |
| p99 | 419, 305, 336 | 420, 318, 322 |
| cuts a second | 24, 25, 25 | 24, 26, 26 |

On this quieter machine **the p99 is worse than 0.7.0's in every pair,** and above the 50 ms that `--wait` aims at in two. That is the price of a third fewer cores. On eight cores the two builds are level again.
