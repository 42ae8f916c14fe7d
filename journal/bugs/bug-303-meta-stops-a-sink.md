# Bug 303: a source's `meta` stops the Postgres sink

**Found by** an independent test of the clients and connectors.

**How it showed.** After a write whose `meta` had the name `$serde_json::private::RawValue`, the operator's sink and its standby both exited at that event.

**The cause.** `serde_json::Value` gives that name a meaning as an object's first. A gateway refuses it there, but not further back. The sink read an event's head into a `Value`, which sorts the names, and then read that again. The name of a waiting tenant, in `behind`, took the same way.

**The fix.** The sink skips `cause`, which it does not use, and reads `behind` as a map. An explanation has the names of a `meta` in sorted order too, so `why` failed in the Rust client and on the command line. Every `meta` of the interface's types is now read by `api::meta`, where no name has a meaning.

Three more inputs stopped the sink. A query's or a column's name that is too long, or is taken by Postgres or the sink, now gets a hash. A database whose encoding lacks some characters is refused at the start, and not at the first such symbol. The three clients' streams and the webhook took all that was tried.

**The cost.** A sink no longer writes to a database in an encoding such as `LATIN1`.

**The test.** `tests/system/sinks/test_any_input.py`, and `no_name_of_a_waiting_tenant_has_a_meaning` in the sink's crate.
