# Bug 1008: a producer was known by a weak hash of its name

**Who found it.** An independent test of tenants' writes.

**How it showed.** Under a name of 117 characters, one tenant read another's checkpoint, replaced it, and raised the `seq` so far that the other could never write again.

**The cause.** A source knew a producer only by the XXH3-128 of its name, which can be solved for any value. The owner was only a prefix of that name, so a source's own `tenant%3Aa/p` was the tenant's `p` too.

**The fix.** The key is 128 bits of a SHA-256 of the owner and the name. An entry says that it uses that key, so earlier entries keep their effect.
What those have left stays as it is. A producer without a new key goes on from its earlier one, and a tenant's only if that is in the list of its own.

Two other weak hashes of tenants' bytes now have a key that no tenant knows:
- A transaction counted as no change if it left the sum of the rows' hashes as it was. A tenant could so change rows without failing anyone's `if_positions`.
- The rows of a very large cut are partitioned by a hash, and chosen rows could all fall into one part.

Three stay. A write's digest is compared only within one producer, and so only with its owner's own writes. A collision in the versions of queries' names costs their tenant a retry.
`write --replace --where` shortens further values in its producer's name to a checksum, after the first 100 bytes of the account. Another name would not end a hold that an earlier version has left.

**The cost.** A SHA-256 for each write with a producer, and for each row that a tenant changes. A source's token no longer reads a tenant's producer by the name that the log shows. A producer from before the upgrade takes its 48 bytes twice.

**The test.** `test_a_tenant_reaches_no_producer_of_another.py`, also across an upgrade, `machine/producers/tests.rs`, and `a_change_counts_for_conditional_writes_though_it_leaves_the_digest_as_it_was`.
