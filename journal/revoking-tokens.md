# Revoking tokens

A leaked token could be stopped only by changing the secret on every host, and a provider's not at all. Tokens have no ids and are not stored, so a revocation is a subject and a time.

| where to keep it | for | against |
|---|---|---|
| entries of the registry, looked up for each request | exact | a call to a leader for every write, and writes would stop with the registry |
| entries of the registry, which gateways follow | any number of subjects | a new stream, snapshot and form of backup |
| **the catalog** | gateways already follow it, and hosts, backups and `recover` keep it | every change carries all of it, hence 16,384 subjects |

Only the last was built. Its risk is a gateway with an old catalog. One that starts by an old catalog links to no server of the registry, as the revocations are part of the digest in its handshake.
For one that is already running, these were weighed:

| how it learns that it is behind | outcome |
|---|---|
| the answers to its pings name the latest revocation, and it stops after 2 s without that | built first, and wrong. One that is cut off hears no answer ([300](bug-300-revoked-behind-a-partition.md)), and one that returns begins its 2 s only then ([301](bug-301-revoked-during-a-pause.md)) |
| `revoke` waits for every gateway, or fails | no token could be revoked while a host is down, and a gateway that has been moved away is in no list |
| a lease from the registry, for every request | safe, but all writes would stop with the registry |
| a lease from most servers of any set, by their own catalogs | keeps the writes, but trusts each host's copy of the catalog, which may be old or unsaved |
| **a lease from the registry, and a fence in each source's log** | built. Both are ordered by Raft, and [296](bug-296-alone-at-an-old-gateway.md) needs the fence anyway |

The lease lasts 5 s from the question, which outlasts an election and the 3 s for which a gateway does without cuts. It asks for the version of the latest revocation or revision, and not for the latest catalog:
otherwise a hung supervisor would stop its gateway at the next move of any node. The HTTP threads compare it with the clocks themselves. A check in the role alone had once missed all that they answer from the catalog.

`revoke` always waits out the lease. To return early when all gateways have reported would miss one that is no longer in the layout. It then fences every source that the subject can use, and fails if one does not answer.

A cluster without a quorum has no lease, and cannot be mended without its status and a known host's membership. Since no `revoke` succeeds within 5 s, an operator's token that is younger needs no lease, and the commands
that hold the secret sign one for each request. That rests on the gateway's time of day, as the expiry of tokens does. An older token is told only what the log servers wait for.

Issuers round `iat` down, so a token made right after `revoke` would have been void. The request answers only after the next second has begun. The cluster's own tokens have milliseconds, so a client that holds the secret resumes at once.

The code is `token_expired` and no new one: all clients, those of 0.5.0 too, already answer that by asking for a fresh token.
