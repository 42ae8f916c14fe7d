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
| the answers to its pings name the latest revocation, and it stops after 2 s without that | built first, and wrong. One that is cut off hears no answer ([300](bugs/bug-300-revoked-behind-a-partition.md)), and one that returns begins its 2 s only then ([301](bugs/bug-301-revoked-during-a-pause.md)) |
| `revoke` waits for every gateway, or fails | no token could be revoked while a host is down, and a gateway that has been moved away is in no list |
| a lease from the registry, for every request | safe, but all writes would stop with the registry |
| a lease from most servers of any set, by their own catalogs | keeps the writes, but trusts each host's copy of the catalog, which may be old or unsaved |
| a lease from the registry, and a fence in each source's log | built second, and [replaced](#at-a-cut). Both are ordered by Raft, and [296](bugs/bug-296-alone-at-an-old-gateway.md) needs the fence anyway |

The lease lasts 5 s from the question, which outlasts an election and the 3 s for which a gateway does without cuts. It asks for the version of the latest revocation or revision, and not for the latest catalog:
otherwise a hung supervisor would stop its gateway at the next move of any node. The HTTP threads compare it with the clocks themselves. A check in the role alone had once missed all that they answer from the catalog.

`revoke` always waits out the lease. To return early when all gateways have reported would miss one that is no longer in the layout. It then fences every source that the subject can use, and fails if one does not answer.

A cluster without a quorum has no lease, and cannot be mended without its status and a known host's membership. Since no `revoke` succeeds within 5 s, an operator's token that is younger needs no lease, and the commands
that hold the secret sign one for each request. That rests on the gateway's time of day, as the expiry of tokens does. An older token is told only what the log servers wait for.

Issuers round `iat` down, so a token made right after `revoke` would have been void. The request answers only after the next second has begun. The cluster's own tokens have milliseconds, so a client that holds the secret resumes at once.

The code is `token_expired` and no new one: all clients, those of 0.5.0 too, already answer that by asking for a fresh token.

## At a cut

The lease rested on three clocks, and bred bugs [349](bugs/bug-349-a-token-from-a-clock-that-is-ahead.md), [358](bugs/bug-358-frozen-with-its-clocks.md), 491, 492, 525 and [528](bugs/bug-528-a-queued-cut-makes-tokens-early.md). It is gone.
A frozen gateway cannot know that it is behind. But all that is newer than the revocation must come to it in a message, and every change must leave it in one. So the messages carry the check, and no round trip is added to a write or a diff.

| way | rule |
|---|---|
| a read of any log | It names the gateway's catalog, which is compared when the read is answered, after ReadIndex. |
| a change of the registry | It is logged with that version, and compared when it is applied. A check at the leader alone would pass an entry that is proposed just behind the revocation. A change of the catalog is a compare-and-swap, and needs none. |
| a write | It keeps its fence. |
| a diff, a listed cut | The cut log's leader reads the required version from its own replica of the registry, so a hung supervisor does not matter, and logs it in one cut. A gateway that lacks it lets no watch advance. |
| `stale=ok`, `ask`, `why`, `show`, backups | They begin with a read of the registry and the tip, or read page by page. |
| status, metrics, profiles | They come from nodes that know no revocations, so the tip is read *after* them. |
| what a gateway has in memory | It is older than the revocation. The tip is read first all the same. |
| "your query was deleted" | It names no cut, so the registry confirms it, as it did a failure. |
| "that position was undone" | It came from another source's log, and a search by halves would have shown that source's position. The tip or the own source's fence confirms it. |

| option | outcome |
|---|---|
| The evaluators and examiners compare catalogs too. | Not built. Their own catalog comes from a supervisor that may hang with the gateway's, so it proves nothing, and they are asked only after the logs have answered. |
| A `503` for every refused call. | Each revocation and revision would fail the other tenants' requests for some milliseconds. The call waits for the catalog instead, and is sent again if its token is still good. |
| The follower withholds a cut until its catalog comes. | One gate for all, but the gateway would report an old cut, and its follower's floor could pass its latest cut. |
| Each handler passes its token to the role. | Some fifty calls, any of which could forget. The task has the token, and the channel takes it from there. |

The role decides all this, so the simulation runs it (`sim/src/revocations.rs`), with three planted bugs.

**What is left to a revoked token** at a gateway that can confirm nothing is the reason for that: which log servers wait. A monitor must be able to see why its cluster is down.

**`revoke` still takes 5 s,** though the revocation is in force within a cut. Tokens that users sign have only an `iat`, in whole seconds and by another clock. To void those of a clock that is 4 s ahead also voids those that a right clock signs in the next 5 s.
An answer before that would break the promise that a later token is good, and a smaller margin would spare tokens that 0.7.0 voided.
