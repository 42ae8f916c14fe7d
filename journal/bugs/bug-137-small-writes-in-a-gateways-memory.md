# Bug 137: a source's small bodies were not bounded in a gateway's memory

**Found by.** A developer, while mending other bugs.

**How it showed.** A gateway read any number of one source's bodies of up to 256 KiB at a time, so only the quota on connections bounded what it held.

**The cause.** Only larger bodies reserved room, and the room for small ones was only for tenants.

**The fix.** A source has 64 MiB at each gateway for bodies of over 16 KiB that are arriving or have yet to be parsed. Further ones wait in their sockets.

**The cost.** A source that stalls 256 such bodies delays its own further ones, until they time out.

**The test.** `only_so_much_of_a_sources_small_bodies_is_held_and_tiny_ones_never_wait`, in `gateway/src/http/limits/body.rs`.
