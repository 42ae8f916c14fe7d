# Bug 349: `revoke` spares a token whose issuer's clock is ahead

**Found by** an independent test of the clients and connectors.

**How it shows.** An identity provider whose clock was 30 s ahead issued a token for a day, and the gateways served it. `cutwater revoke` exited with 0, and they still served it.

**The cause,** by reading. A revocation stores the clock of the gateway that took it (`gateway/src/http/routes/revocations.rs`), which is compared with a token's `iat`. No token is refused for an `iat` in the future.
By the same code, a gateway whose clock is behind spares the tokens that were issued within that difference.

| option | outcome |
|---|---|
| Refuse a token before its `iat`. | That breaks issuers whose clocks are ahead, and any gateway whose clock is behind. |
| Void tokens up to 60 s ahead, and wait that out. | `revoke` would outlast clients' timeouts, and a greater lead would still escape. |
| Record an issuer's lead in the catalog. | One laptop that was an hour ahead would lock every revoked subject out for an hour, for ever. |
| **Record in the registry the latest `iat` that was served early, by subject.** | Built. It ages by itself, and costs nothing where clocks are right. |

**The fix.** A revocation reaches 4 s beyond the later of the gateway's clock and the latest cut's time, and to what the registry has recorded. A token that is further ahead is recorded before it is served.
Those 4 s end before `revoke` returns. A token that is signed within them gets `503`, since a feed that holds the secret would end at a `401`.
An `iat` in milliseconds, which no revocation ever reached, counts as missing. One that is over a day ahead is refused, as it would lock its subject out for that long.

**The cost.** A token that is over 4 s ahead needs the registry, for at most one entry a second for each subject and gateway.

**What is open.** A token that is over 4 s ahead, and was never served as such, outlasts a revocation that comes within its lead. It cannot be told from one that was issued later, without asking its issuer for the time.
A token that is signed 1 s before `revoke` by a clock 62 s ahead has the same bytes as one that is signed 6 s after it by a clock 55 s ahead, and the second must be served. The case `unused` of the first test below is expected to fail.

**The tests.** `test_a_revocation_voids_a_token_of_a_provider_whose_clock_is_ahead.py` and `test_revocation_with_wrong_clocks.py`, in `tests/system/gateways`.

**A test of the fix** found that it trusted the gateway's own clock. One that was two days behind refused every token, one that was ahead recorded none of its own host's, and 2 s of difference ended a watch that held the secret. Each gateway now keeps the lead of the cuts' time over its own, and takes the safer of the two. A client whose clock is behind the revoking host's can still get a `401` during the command, as before.

## The second fix

The registry's record is deleted. Its entries of format 11 replay without effect.

| whose token | rule | what else was weighed |
|---|---|---|
| ours | It names its subject's generation, and no clock has a say. A signer learns that from the `401`. | A count, or the catalog's version: both are used again after a restore, so a later `revoke` would spare tokens. A random id cannot tell a gateway that is behind from a revoked token. The generation is the stored time of the revocation, raised by at least one, so stored revocations need no change. |
| a provider's | It is judged by the provider's clock, from the `Date` of its keys, which `revoke` fetches anew. | Adding `Age`: some caches send a fresh `Date` with it, which would lock a subject out for hours. |
| a provider's with keys in a file | It may be 60 s ahead, as for `nbf`, and a revocation reaches as far. | 4 s would refuse providers that work today. The cost is that the subject's new tokens wait for a minute. |
| one that a user signs with only `iat` | It is refused while it is over 4 s ahead. | Serving it needs the record. |

One function gives both the latest `iat` that is served and the latest that a revocation voids, so whatever could be served is voided.

**What is left** is by the proof above: a token that is refused as too far ahead, or was signed while the cluster's own clocks were, comes of age after a revocation. Its signer can name the generation.
