# Tenants write their own facts

## The problem
A tenant's waivers and settings are facts, but only a source's token could write. So each operator needed a service whose one job was to check the first column.

## The choice
A source with a `tenant_column` takes a tenant's token. The other ways were a source for each tenant, which costs a log each, and facts in a query's text, which programs cannot read.

- **Rows.** The tenant must be the first column of every relation, and in every key. So the gateway checks one value of each row and scope, and no insert can displace another's row.
- **Producers** are prefixed with the tenant. A source never forgets a producer, so a tenant could have filled it with names: it kept the 1,024 latest of each tenant, and now forgets only [temporary ones](temporary-producers.md).
- **The quota `facts`** is judged as the batch is applied, by its net effect. A count at the gateway would be passed by writes in flight together, and one that ignored deletes would stop a tenant at its quota from reloading.
- **Time.** Whatever holds a source or a cut is refused: parts, `alone`, `follows`, heartbeats.

## What an attempt on it found
Some 55 odd bodies and URLs reached no other tenant's rows or producers, and 7,300 random batches with 27 kills of log servers equalled an oracle. Two ways took others' time, and both are closed.

- After a failover, the replay counted each tenant's rows by a scan. With 3 million rows and 60 tenants, all writes stopped for 17 s. It now makes [the index](one-accounts-facts.md) once.
- Batches of 60,000 clears that matched nothing kept the source busy within the quota `requests`. A batch may now have 256, and each counts as a request.

## What is left
- Positions show how often others write, and a source is throttled as a whole.
- The simulation has no tenants' writes. Tests on real processes do.
