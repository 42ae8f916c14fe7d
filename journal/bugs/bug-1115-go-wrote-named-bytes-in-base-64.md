# Bug 1115: Go wrote named bytes in base 64

**Found by** an independent test of the clients and connectors.

**How it showed.** A `sql.RawBytes` with `vm-2` became the symbol `dm0tMg==`.

**The cause.** The client refused only the type `[]byte` itself, while `encoding/json` goes by the kind of the elements. It also passed over the fields of an embedded struct whose type is not exported.

**The fix.** It refuses just what that package writes in base 64. A type that encodes itself, as `net.IP` does, is taken.

**The cost.** Such a write is now an error.

**The test.** `TestWhatWouldBeWrittenAsSomethingElseIsNotSent` in `clients/go/client_test.go`.
