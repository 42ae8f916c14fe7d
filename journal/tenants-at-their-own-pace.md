# Each tenant at its own cut, and where its work runs

## The problem
A shard's thousand or so tenants share one process and a few views. A lagging view, a storm and a runaway query must each
delay only the tenants that they concern, and a cut must cost nothing for the others.

## One multiplexer, or a cut for each tenant
With all views behind one multiplexer, one lagging program stops the whole shard. So each view has its own inlet and is
taken as fast as it comes. A tenant's cut is the least of the registry's and of the views that it reads. It is worked out
when somebody asks; a tenant that has something to do and cannot do it waits in a sorted set under the stream that holds it.

Only registrations wait for their cut. Deletions and failures take effect as soon as the registry shows them, as nobody may
read such a query any more. That one rule lets a replay skip a runaway, and frees a tenant when the query that reads a
lagging view is deleted.

## Here or aside
1. **Every turn on a pool.** A handover between threads for each few microseconds of work.
2. **Every turn on the role's thread, in slices of fuel.** The engine starts an interrupted query from scratch, so a large
   one would never finish.
3. **Try a small tenant's small turn here, with a little fuel, and move everything else aside.** Taken. A large tenant is
   never tried here, because of what running out of fuel would cost it.

The first version ran at most eight turns aside. Eight runaways of different tenants would then have kept every new query
from compiling, so a turn stops counting towards the eight after 250 ms, up to 32 in all.

That only moved the line: 32 runaways did the same. More threads would move it again, at up to a gigabyte for each runaway.
A ration of fuel for every turn would tell runaways from the rest, but would make each storm start a query twice. So the
ration (2 million units, and more for a large tenant) applies only while all 32 places are taken. A runaway then costs those
behind it a ration and not its whole budget. An honest turn that needs more than a ration still waits in line with the runaways.

Taking more of the streams only when no tenant has work would let one busy tenant stop everybody. Taking them without regard
to the tenants would hide overload in the backlog, where the cut log cannot see it. So they are taken between rounds.

These three options were weighed on paper; only the last was built.

## What it costs
One shard of the full load: 1,250 tenants, 7,500 queries and 11,000 view deltas a second, at 47 cuts a second, under
`audit run` on a machine that was busy with other work. The copy that served the watches used 0.17 cores, all threads
together. In a profile taken while nine tenants in ten were held back, queues and maps cost far more than the engine did.
