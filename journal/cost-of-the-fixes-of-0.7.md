# What the fixes of version 0.7 cost

0.6.0 (0885b619) and the build with the fixes (36051dcf), each from `cargo build --release --locked`, ran in turn, three times each, with no warm-up. The machine was a virtual one with 32 cores (AMD EPYC) that ran nothing else, on a shared host.

    bench/run --bin target/release/cutwater --seed 7 --no-peer --batch 1000 --storm --no-oracle --seconds 30 --scale 1

The fixes on the way of a write or a diff were timed together, so no figure belongs to any one of them: a second sync for each batch (bug 263), a catalog stamp in each write (296), a check of the gateway's lease for each event (300), the replicas' comparison of rows (292), and hosts noting the latest cut (295, 331).

Every run carried about 49,900 changes a second with no 503, and all its checks held (the oracle was off). The rows are in the order run. "CPU wait" is how long the machine's CPUs waited for the host's over the whole command, which took 101 to 106 s.

| run | build | CPU wait, s | diffs outside storms, p50 / p99 / max, ms | acknowledgements, p50 / p99 / max, ms | storm's last diff, ms | restore's last diff, ms | cuts a second | cores, all | cores, gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 3.8 | 12.7 / 33.6 / 60.8 | 3.6 / 10.8 / 36.7 | 1060 | 1820 | 336.9 | 16.02 | 2.63 |
| 2 | with the fixes | 43.7 | 23.8 / 92.8 / 151 | 6.4 / 26.8 / 70 | 1170 | 1600 | 261.1 | 16.04 | 2.86 |
| 3 | 0.6.0 | 5.0 | 13.1 / 29.1 / 56 | 3.7 / 10.4 / 36 | 1130 | 1500 | 332.6 | 16.06 | 2.67 |
| 4 | with the fixes | 4.2 | 15.1 / 41.5 / 78.4 | 4.6 / 14.2 / 49.9 | 1100 | 1570 | 333.3 | 16.14 | 2.78 |
| 5 | 0.6.0 | 36.5 | 15.1 / 58.9 / 92.3 | 4.3 / 17.8 / 44.7 | 1210 | 1540 | 324.5 | 16.13 | 2.71 |
| 6 | with the fixes | 171.3 | 46.6 / 268 / 332 | 11 / 70.7 / 204 | 1380 | 1670 | 117.5 | 13.85 | 2.70 |

With the fixes, acknowledgements were slower at p50 in every run (4.6 to 11 ms, against 3.6 to 4.3), and the median run lay beyond 0.6.0's range for diffs outside storms (p50 23.8 ms against 12.7 to 15.1; p99 92.8 against 29.1 to 58.9), cuts a second and the gateway's cores, but inside it for the storm's and the restore's last diffs and for all cores.
The size of the cost is not settled, because the two slowest runs with the fixes (2 and 6) were also those that waited longest for the host's CPUs.
Among the runs with little waiting, the only one with the fixes (4, against 1 and 3) took about 1 ms more for an acknowledgement at p50, and for a diff outside storms about 2 ms more at p50 and 8 to 12 ms more at p99.

One later change on the way of a write was not timed: a gateway keeps the body until the log has answered (296).

## The fixes of the stops and the cursors

The same method, for ccd38e1d and deb9e1f3. These were timed together: witnesses that note writes and sync at once (331, 417), permits (334), a check for each frame (359), and the accounting of texts (232).

| run | build | CPU wait, s | diffs outside storms, p50 / p99, ms | acknowledgements, p50 / p99, ms | storm's last diff, ms | restore's last diff, ms | cores, all | cores, gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 267.8 | 106 / 2130 | 22.8 / 534 | 2100 | 2460 | 13.20 | 2.53 |
| 2 | after | 1.3 | 17.1 / 42.1 | 5.1 / 17.6 | 1060 | 1270 | 16.25 | 3.40 |
| 3 | before | 5.5 | 15.5 / 38.8 | 4.6 / 13.2 | 1340 | 1440 | 16.12 | 2.77 |
| 4 | after | 9.8 | 24.8 / 137 | 6.7 / 29.3 | 1200 | 1600 | 17.51 | 3.70 |
| 5 | before | 10.7 | 15.8 / 39 | 4.9 / 15.7 | 1170 | 1670 | 16.31 | 2.79 |
| 6 | after | 106.3 | 50.3 / 98.4 | 11.4 / 38.5 | 1390 | 1870 | 15.54 | 3.75 |

Run 1 missed promise 4, on a starved host. Among runs 2 to 5, the gateways took 0.6 to 0.9 cores more, for a cause that was not looked for. Diffs were slower, by an amount that these runs do not settle. The changes to sinks and feeds were not timed.

## The fixes of the leads

The same method, for 0ccb7223 and 8b01e704. These were timed together: a leader that tells of each write (431, 458), smaller tasks (457), and readers that can rejoin a worker (288).

| run | build | CPU wait, s | diffs outside storms, p50 / p99, ms | acknowledgements, p50 / p99, ms | storm's last diff, ms | restore's last diff, ms | cores, all | cores, log |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 18.0 | 20.9 / 55.9 | 6.0 / 19.7 | 1150 | 2050 | 16.86 | 2.97 |
| 2 | after | 116.2 | 46.0 / 125 | 10.7 / 41.5 | 1350 | 1760 | 15.18 | 2.53 |
| 3 | before | 27.7 | 25.9 / 115 | 7.1 / 26.4 | 1080 | 1640 | 16.99 | 2.92 |
| 4 | after | 3.6 | 22.6 / 64.6 | 5.8 / 22.5 | 1150 | 1530 | 17.15 | 3.07 |
| 5 | before | 26.3 | 25.2 / 68.0 | 6.9 / 24.4 | 1400 | 1570 | 17.15 | 2.96 |
| 6 | after | 18.3 | 25.4 / 63.4 | 6.8 / 22.3 | 1170 | 1550 | 16.97 | 2.93 |

Run 2 took twice as long for a diff, and also waited longest for the host's CPUs. The others show no cost. This workload has no `meta`, sinks or feeds.
