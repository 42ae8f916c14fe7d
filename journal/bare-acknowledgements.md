# Half the bare acknowledgements

## The problem
On small hosts a packet costs more CPU than its message. Most links carry data one way, and there Linux answers every read with a bare acknowledgement.

## What was changed
A reader clears `TCP_QUICKACK` before each read. The kernel then acknowledges every second segment, or after 40 ms. It was feared that a small congestion window would fill meanwhile, but two segments never fill one.

| 50 messages on one link | acknowledgements before | after |
|---|---|---|
| 10 or 30 ms apart | 50 | 25 |
| 100 ms apart | 50 | 50 |

On 12 hosts with scale 0.02 and `--pace 10ms`, side by side, a cut took 173 packets in place of 190. On 21 hosts with scale 0.2, two pairs of runs were so short of CPU that they showed nothing.

## The counts
`bench/packets --hosts N --up='--pace 100ms' --idle 10`, single runs on eight cores of a very busy machine, whose late answers add probes. At that pace this change gains next to nothing.

| hosts | cuts a second | packets a second | aim | idle | aim |
|---|---|---|---|---|---|
| 102 | 9.4 | 50,700 | 40,000 | 18,200 | 10,000 |
| 1,000 | 9.2 | 58,800 | 50,000 | 16,600 | |

Every aim is missed, but ten times the hosts add only a sixth. The build before had 59,500 at 7 cuts a second, and 11,400 when idle, in a run that also listed its sockets. So the idle count varies by half.

Of that run's loaded segments, relays had 27%, programs' links to log servers 22% with their reports, views 12%, and probes of the other copy 9%.

## Not built
- **One link between two hosts,** or reports merged by host. Reports are about 5,000 packets a second.
- **Progress that goes directly between programs of one host.** A cut passes its relay once for each level, which is about 10 ms where hosts are 2 ms apart. A reader would have to wait on both ways at once.
