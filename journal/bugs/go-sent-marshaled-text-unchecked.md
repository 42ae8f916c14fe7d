# The Go client sent a value's own text unchecked

**Found by** an independent reading of the fix that refuses bytes of any name.

**How it showed.** A value whose `MarshalText` gives no UTF-8 was sent with U+FFFD in place of those bytes, so two names could become one.

**The cause.** The check skipped every `TextMarshaler`, so that a `net.IP` would not be refused as bytes.

**The fix.** It checks the text that such a value gives, also as a map's key. A key that is a string is checked as it is, since `encoding/json` writes it so.

**The cost.** `MarshalText` is called twice.

**The test.** `TestWhatWouldBeWrittenAsSomethingElseIsNotSent` in `clients/go/client_test.go`.
