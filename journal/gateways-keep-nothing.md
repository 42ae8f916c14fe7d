# What a gateway keeps of a watch

These were decided on paper. Nothing here was measured.

## Credit
A fixed window for each watch has no good size. One stream of a storm wants a megabyte on the way, to cover the turns of
four threads; a tenant's 10,000 streams that nobody reads would then hold 10 GiB. The options were a small window for all,
one that grows as its reader drains it, or a share. A growing window fails just when it matters, as a reader can drain and
then stop. So a tenant's nth watch gets an nth of 4 MiB, between 16 KiB and 1 MiB. Its first four are fast, and all 10,000
come to 172 MiB, plus a piece each. [Later](rows-in-parts.md) that piece was bounded too.

## Half an event
A watch changes copy after its last whole event. If the client already has part of one, the choices were to buffer whole
events, to have both copies sort their rows so that one can go on where the other stopped, or to end the stream. The first
two make every storm pay for a rare failure. The interface says that an event cut off never happened, so the stream ends,
without an `error`, and the client resumes. A watch within an event stays with a copy that is merely behind.

At first it left one that had been silent for 400 ms, as a watch between events does. But a large event is just when an
evaluator is busy, so a storm could end healthy streams. Within an event it now waits 10 s more. A copy that dies or is cut off
closes its link and is left as soon as before; the price is that a *paused* one holds those watches for that long. No bound at
all would hold them for ever, as the stream's comments keep its client waiting.

## Quiet watches
A client may ask for progress once in ten minutes. Its last event can then be older than the floor, and the other copy
would refuse to go on after it: a healthy stream would end with "cursor gone" because an evaluator restarted. So the
gateway asks for progress every second whatever the client wants, moves its place along, and drops what was not wanted.

## Which sources an event names
Naming all of them would let one rendering serve every event of a cut. But with 60 sources that is a kilobyte in each event,
for the socket and for the client's parser, and it shows a tenant the traffic of regions that it has nothing in. An event
names the sources of its queries' views; only the cursor's MAC and the time are made once for each cut.

## Readiness
`/readyz` fails while no cuts come, and until every log's leader and every evaluator has been found once. It does not fail
for a later election: every gateway would fail at the same moment, and a balancer would have none left to send to.
