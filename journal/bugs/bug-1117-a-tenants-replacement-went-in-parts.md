# Bug 1117: a tenant's replacement went in parts

**Who found it.** An independent test of tenants' own facts.

**How it showed.** `write --tenant --replace --where` of 70,000 short rows, 1.3 MB as JSON, exited with "a tenant's write cannot have `continued`". One HTTP request with those rows succeeded.

**The cause.** From 4 MiB, by a count that adds 21 bytes for each value, the command went over to parts, which a tenant may not write. A plain load could also send a part, once a proxy's `413` had made its writes smaller than a row.

**The fix.** A replacement that is forbidden to open a transaction sends all in one write. That needs no `--tenant`, so it works with a tenant's token alone. If the write is too large, the error says to divide it. A plain load never sends parts.

**The cost.** A large replacement of a tenant makes one refused request first, and has all its rows in memory.

**The test.** `test_a_tenant_can_replace_the_facts_that_it_may_write.py`.
