# Revoking tokens

A leaked token could be stopped only by changing the secret on every host, and a provider's not at all. Tokens have no ids and are not stored, so a revocation is a subject and a time.

| where to keep it | for | against |
|---|---|---|
| entries of the registry, looked up for each request | exact | a call to a leader for every write, and writes would stop with the registry |
| entries of the registry, which gateways follow | any number of subjects | a new stream, snapshot and form of backup |
| **the catalog** | gateways already follow it, and hosts, backups and `recover` keep it | every change carries all of it, hence 16,384 subjects |

Only the last was built. Its risk is a gateway with an old catalog, in two ways. One that starts by an old catalog links to no log server, as the revocations are part of the digest in its handshake.
One whose supervisor hangs would have gone on for ever. The answers to its pings now name the version of the latest revocation, and after 2 s without that it serves nothing.
That check was in the role, so it missed what the HTTP threads answer from the catalog alone: views, gateways, rules and the gateway's own metrics. Those now ask the role first, and also need cuts to be coming, as a gateway that is cut off hears no ping's answer.
The price is that `/metrics` has only `cut_log_up` while the cut log is down. What the log servers wait for, and a known host's membership, are still served then, as the cluster cannot be mended without them.

Issuers round `iat` down, so a token made right after `revoke` would have been void. The request answers only in the next second. The cluster's own tokens have milliseconds, so a client that holds the secret resumes at once.

The code is `token_expired` and no new one: all clients, those of 0.5.0 too, already answer that by asking for a fresh token.
