# Connectors for other people's software

[Bugs 560 to 565](bugs-560-to-565-ordinary-receivers.md) left the wishes that were no bugs. The rule for each was that no default accepts more, or sends elsewhere, than before.

**A receiver's passing refusal.** One `404` during a deployment ended the sink and then its standby. To retry everything for ever, as Standard Webhooks suggests, would hide a wrong address or key.
So a receiver that has taken anything gets five minutes, and one that never has ends the sink at once, as does `410`. "Has taken" is read from the subscription's cursor, and not remembered by the process, or a standby would exit at its first refusal.

**A proxy** is a flag. To heed `HTTPS_PROXY` would have sent the POSTs of an upgraded sink through a proxy that its host has for other purposes.

**Headers** come from a file that is read for each attempt, so a token is renewed by rewriting it. Its errors name a line's number, and never its text.

**A function for tokens** may give one that has just expired, as a cache does. It is now told so, and asked again for 5 s. In Python and TypeScript it takes no argument, so the telling is a callback of its own.
A fixed token is refused at once. A revoked one has the same code, so that refusal comes 5 s later than it did.

**Claims.** A number or a list of one is taken as a subject only by a JSON Pointer, which nobody has used before. The pointer holds for the subscription's claim too: otherwise `/a/b` would have named no claim, and confined nothing.

**Several issuers** are a file, as six flags that pair up by their order are easy to get wrong. A token goes by the keys and the claims of the issuer that it names. A revocation has one time for all providers, that of the clock which is most ahead.
That can only delay another provider's fresh tokens, and needs no change of the catalog.

**An empty list of keys** was first a failed fetch, without a bound. A review showed that this accepts more than before: a provider that withdraws its last key after a leak would have left it good for ever. It is now a failure for a minute, and then believed.
