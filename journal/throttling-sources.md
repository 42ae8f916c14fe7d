# Throttling the sources of an overload

> **Partly replaced.** A throttle now [counts bytes, and ends once the copy has caught up](the-tail-of-the-reference.md#the-stall-after-a-load).

**The problem.** When one program could not keep up, [every write to every source was refused](overload.md) until its lag had fallen. A source that the
program did not read waited as long as the one at fault, and the lag swung.

**The options.**

| | |
|---|---|
| Refuse only the sources upstream | Still on and off, so the lag swings. A small source is refused with the large one |
| Credits from each program back to the logs | Exact, but a message for each hop and cut, and a silent copy would stop writes |
| Rates, worked out from the reports that exist | Chosen. Nothing is stored, and it costs nothing while all keep up |

**The rule** is in `control/src/overload.rs`. An overload is found as before, by peaks of lag. The program's sources then share the bytes that it has lately
worked off, max-min fair, with less while its backlog is longer than a second. A source's leader delays a write until its turn, and refuses it only if that is too far off.
A program that lags only because its input does throttles nothing.

**What failed.** The throttle lapsed at a lag of half a minute when the cut log's leader restarted, or when the best copy was stopped for a while: the new one
had no peaks to count. Lag now suffices by itself for 15 s after a throttle, and the last rate is kept until a new one can be measured. A batch that began with
a used `seq` passed as a retry; now its last one counts.
A throttle also [outlasted a bulk load](the-tail-of-the-reference.md#the-stall-after-a-load), and held small writes to that load's few transactions.

## Figures

`bench/fleet/overload --pairs 60000`, one run each on four cores of a busy machine. The program takes about 470 writes a second, and is offered three times that for a minute.

| | the refusal | throttles |
|---|---|---|
| share of the capacity that was used; writes refused | 105%; 46,103 | 98%; none |
| lag in the second half: median; peak | 4.4 s; 10.0 s | 1.1 s; 1.4 s |
| greatest lag | 10.0 s | 12.9 s |
| longest write to a source that the program does not read | 12.1 s | 0.18 s |

The capacity is measured before the surge, and the machine's other load changed it, so the shares say only that neither rule wastes much.

**What remains.** The onset is slow. Each cut of a program that is behind is larger than the last, so four peaks can take ten seconds, and all that was let in by then
has to be worked off. Rates are by bytes, so a small write that is costly to evaluate is under-charged.
