# Bug 110: small edges of the interface

**Found by.** The review of 0.2.0.

| what showed | fix | test |
|---|---|---|
| A producer named `""` read as `404`, as no variable of a path matches nothing. | The name is refused, unless it has been written under already: that producer may hold its source. | `a_producer_whose_name_is_empty…` in `gateway/tests/gateway/api.rs` |
| A rollout of a future id was `503`, as the gateway waited for that catalog. | It waits only for the registry's latest. | the same |
| A head of 90,000 bytes was served, as hyper checks only one that is unfinished. | The gateway measures it. | `a_head_that_is_malformed_or_too_long…` in `gateway/src/http/listener.rs` |
| `watch --at-least` gave each gateway 7 s, the limit of an idle stream. | It gives 35 s. | `a_watch_waits_for_its_positions…` in `cli/tests/cluster/commands.rs` |
| A hang-up freed a page's permit while the log was still making the page. | A task holds the permit until the page has come. | `a_page_counts_until_it_has_come…` in `gateway/src/http/limits/account.rs` |
| Each step of a revision logs the whole catalog, past the disks' watermark. | The steps still do, as they may be what frees the disks. But a network of over 16 KiB is staged only if all of them fit. | `a_large_network_is_staged_only…` in `gateway/src/http/routes/revisions.rs` |

**Cost.** An `apply` asks for the status once more. A watch with `at_least` takes longer to leave a gateway that hangs.
