# Bug 119: a tenant's unread responses took a gateway to gigabytes

**Found by.** The developers who mended bugs 69 to 78, or attacked those fixes. Which of them was not recorded.

**How it showed.** A tenant with 16 MiB opened 9,500 streams, read none, and got a diff of 300 KB. The gateway went to 1.9 GiB.

**Cause.** Each response had a window of 64 KiB, and as much again in frames that waited for its socket, whatever its tenant's `memory`. From reading, a short
response also gave its window back once it had been made, so each of thousands could leave a large frame unsent.

**Fix.** Windows of 64 KiB come out of the tenant's `memory`. Beyond that a stream or an answer gets one of 4 KiB, with frames to match, and a listing or an
explanation gets `429`. A frame holds its window until it has been sent. The refusal of a query has no window, so it lists 16 KiB of errors at most.

**Cost.** A tenant with little memory and hundreds of streams gets large events more slowly. The default quota has room for all its connections, as before.

**Tests.** `the_refusal_of_a_query_is_short…` in `gateway/tests/gateway/api.rs`, and `a_tenants_windows_come_out_of_its_memory…` in `gateway/src/http/limits/account.rs`.
