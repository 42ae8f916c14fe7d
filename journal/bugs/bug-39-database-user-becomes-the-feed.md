# Bug 39: a database user could run code as the feed's user

**Found by.** The review of 0.2.0.

**How it showed.** A user who could create a function made a `format` that fit the feed's query better than the built-in one, and became a superuser.

**Cause.** The feed's queries ran under the user's `search_path`.

**Fix.** Each connection empties it first. One statement runs under the user's path, to find a table by its name, and it names the schema of all that it uses.

There was a second way in. Postgres evaluates the constant parts of a table's index expressions as whoever plans a query of it. `COPY` plans nothing, but our library does not offer it.
So a superuser's feed refuses a table whose indexes or statistics use an ordinary user's function, and keeps new ones out with a lock while it plans. A feed that is
no superuser does run them, as any reader of the table does, and the documents now ask for a user with no other rights.

**Cost.** A superuser's snapshot of an ordinary user's table takes a `SHARE UPDATE EXCLUSIVE` lock for a moment, so it waits for a `VACUUM` of it.

**Test.** `test_no_function_of_another_user_is_run` and `test_a_superuser_does_not_read_…` in `tests/test_postgres_continuity.py`.

**A later attack on the fix** ran a user's function as the superuser in two more ways: from the constraint of a domain to which an index casts, and from an index of a superuser's own table.
Both are now refused. A feed that is no superuser is as before: it may lack the right to take the lock, and would refuse tables that are harmless.

**Since [bug 126](bug-126-index-functions-run-as-the-feed.md)** the tables are read with `COPY`, and the refusal, its lock and its test have been replaced.
