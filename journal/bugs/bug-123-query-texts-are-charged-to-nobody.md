# Bug 123: the texts of a tenant's queries were charged to nobody

**Found by.** A developer, by reading.

**How it showed.** By reading: a tenant with 16 MiB may have 10,000 queries of 64 KiB, which is 640 MB in the memory of each of the registry's log servers, and again at every restart.

**Cause.** The registry counted only the number of queries.

**Fix.** Their texts together are held to the tenant's `memory`, or 4 MiB if that is less. The limit comes in the entry, so all replicas decide alike. Queries that are registered already stay.

**Cost.** A field in an entry of format 7, so the limit holds once that format is in force.

**Test.** `the_texts_of_a_tenants_queries_are_held_to_its_memory` in `gateway/tests/gateway/api.rs`.
