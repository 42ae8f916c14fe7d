# Connecting to Postgres with libpq

**The problem.** The manual promised "either of libpq's forms". The feed had two drivers, `pg_walstream` for replication and `tokio-postgres` for `COPY`, and a parser of its own that copied the first one's quirks for the second.
Client certificates were dropped in silence, a list of hosts and a backslash were misread, and one error printed the end of a password. Bugs [146](bugs/bug-146-options-of-a-connection-string.md) and
[185](bugs/bug-185-pgsslrootcert-is-ignored.md) had been mended six times between them, each time by refusing one more thing that psql does.

| option | why not, or why |
|---|---|
| `tokio-postgres`'s parser | It knows no `verify-full`, certificate, service or password file, and that driver has no replication. |
| A crate that only parses | Those that we found are at version 0.0 or 0.1, and `pg_walstream` would still present no certificate. |
| One connection of our own, on `postgres-protocol` and rustls | No new build requirement. But all of libpq's meaning would be ours to copy, and rustls refuses the certificates of Postgres's manual. |
| The system's libpq | Every host would need it, or it would be loaded at run time, and what a string means would depend on its version. |
| **libpq, compiled from its source by `pq-sys`** | Chosen. It is the definition. |

`pg_walstream` can use libpq too, but offers no `COPY` and hides the SQLSTATE. So `libpq.rs` wraps the calls that we need, and only the crate's parser of `pgoutput` is left. `conninfo.rs`'s parser and `tls.rs` are gone,
and with them the feed's use of tokio.

**The cost.** The default build needs OpenSSL's headers and `pkg-config`, as the one with Kafka did, and the binary links the system's OpenSSL. A string without a user or a host now means the system's user and a socket, as to psql.
libpq gives no SQLSTATE for a failed login, so the refusals that stop a running feed are known by their English text. In another language the feed tries again for ever, with a warning.

**Passwords.** libpq quotes what it cannot parse, and Postgres the name of a user or database that it lacks. To blank the password out of a message does not work, as in a mistyped string nobody knows where it ends.
So a parser's error is cut before its first quotation, and a string that parses, but has an `@` left over or `password=` in another value, is refused. `user=$UNSET password=x` is such a string.

**Several hosts.** A session's later connections go to the address that its first one reached. Else a snapshot could be imported, or the catalog be checked, on another server than the slot's.
