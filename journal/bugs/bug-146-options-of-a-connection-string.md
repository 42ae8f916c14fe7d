# Bug 146: `options` in a connection string was ignored, and another schema's table was fed

**Found by.** A tester of the clients and connectors.

**How it showed.** With `options=-csearch_path=prod`, psql read `prod.rule` and the feed `public.rule`.

**The cause.** `pg_walstream` takes that keyword, and sends nothing of it.

**The fix.** The feed refuses `options`, and a `search_path` in `PGOPTIONS`. It says to name the schema with `--table`, and to make other settings with `ALTER ROLE`.

**The cost.** A feed that has such a string no longer starts until that is mended.

**The test.** `tests/bugs/146_search_path_of_the_url_is_ignored.py`.

**A second tester's attack on the fix** got the same by other spellings in `PGOPTIONS`, and by `PGDATABASE` and `PGSERVICE`. The feed now refuses any of libpq's variables that would choose a server, a user, a database or TLS which the string leaves open (`tests/bugs/146_variables_…`).

**A third tester** found that it refused values which change nothing, such as `PGPORT=5432`, and missed three variables. Both are mended. `PGSSLROOTCERT` is ignored again: a mode that needs it then fails to connect.

**Since then** the feed [connects with libpq](../libpq.md), and heeds all of this in place of refusing it. The tests are in `tests/system/feeds/test_postgres_connections.py`.
