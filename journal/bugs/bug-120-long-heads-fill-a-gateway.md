# Bug 120: long requests took a gateway to 1 GiB

**Found by.** The developers who mended bugs 69 to 78, or attacked those fixes. Which of them was not recorded.

**How it showed.** A tenant with 16 MiB opened its 12,000 connections, each with a header of 80 KB, and read no response. The gateway went from 36 to 994 MiB.

**The cause.** A connection's buffer grows with the longest head or body that it has read, and stays so. That was charged to nobody.

**The fix.** Each connection of a tenant that has carried a head or a body of over 16 KiB takes 64 KiB of its `memory`, but for the first 64. Beyond that the request gets
`429 too_many_connections`, and the connection is closed.

**The cost.** A tenant with 16 MiB has 320 such connections at a gateway. The default quota has room for all of them.

**The test.** `connections_that_have_read_long_requests_are_held_to_their_tenants_memory` in `crates/gateway/tests/gateway/api.rs`.
