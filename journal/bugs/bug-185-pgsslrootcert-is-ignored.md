# Bug 185: the Postgres feed ignored three variables that protect a connection

**How it showed.** With `PGSSLROOTCERT=system`, `PGREQUIREAUTH` or `PGGSSENCMODE=require`, the feed connected unchecked and in plain text.

**Found by.** A tester of the connectors. A mend of bug 146 had brought the first.

**The cause.** They were missing from the variables that it refuses.

**The fix.** They are refused: the first if it is `system`, or the mode would make use of it.

**The cost.** Such a feed must unset them, and say the same in `--database`.

**The test.** `tests/bugs/185_libpq_variables_that_protect_a_connection.py`.

## Again

A tester found that `sslmode=require` with `sslrootcert=FILE` checked nothing, where libpq checks the certificate against that file. The refusal above had advised just that.
Every connection now takes it for `verify-ca`. Unlike libpq, the feed then fails if the file is missing.

`PGSSLCRL` was ignored too, so that a revoked certificate was taken. It is refused now, as are `PGSSLCRLDIR`, `PGSSLCERTMODE=require` and `PGSSLMINPROTOCOLVERSION=TLSv1.3`.
The test is `tests/bugs/185_a_certificate_that_psql_refuses.py`.

## A third time

A tester found that this check refuses the certificates of Postgres's manual, which psql takes: rustls wants X.509 version 3, and no authority's certificate as a server's.
`pg_walstream` has no hook for another verifier, so **they are still refused**. The error, the guide and the notes for the upgrade now give the two ways on: a new certificate, or no check, as before.
The test is `tests/bugs/185_the_certificates_of_the_manual.py`.

The feed also took a certificate that psql refuses by its default file, `~/.postgresql/root.crt`. If that exists, a mode from `require` on now refuses to start without an `sslrootcert`.
The test is `tests/bugs/185_the_default_file_of_roots.py`.

**Since then** the feed [connects with libpq](../libpq.md), and heeds all of this in place of refusing it. The tests are in `tests/system/feeds/test_postgres_connections.py`.
