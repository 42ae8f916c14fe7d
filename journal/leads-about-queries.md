# Leads about queries that are no bugs

| lead | why it is none |
|---|---|
| `why` credits a fact to its last insert, even one that changed nothing. | That transaction did write the row, and the manual now says which is named. To find the first would read the whole log for every fact, and could never tell whether the row is older than the retention. |
| The registry's `Versions` never forgets a tenant. | It keeps a count and at most 4,096 hashes for each, about 20 kB, and only a valid token makes a tenant. An abandoned request may arrive at any time, and with the count forgotten its version would be current again. |
| Acknowledgements of large subscriptions are under no quota. | They are under `requests`, with one more for each 64 queries (`look_up` in `gateway/src/http/routes/subscriptions`). |

`a_cycle_that_is_cut_off_does_not_count_to_infinity` has its first limit of work again. It had needed twice that because compiling the rules that find overflows was charged to the query, which failed as it was registered.
That code now has an allowance of its own, as its memory has.
