# Bug 1087: with a shared `tls.Config`, Go's client got nothing through a proxy with HTTP/2

**Found by.** An independent test of the clients.

**How it showed.** Every attempt failed with a malformed response, until the context ended.

**Cause.** Another transport had added `h2` to the shared value's protocols. The client offered that, and then spoke HTTP/1.1.

**Fix.** The client takes a copy, and offers only HTTP/1.1.

**Cost.** A change to the configuration after `New` has no effect.

**Test.** `TestASharedTLSConfigGetsThroughAProxyWithHTTP2` in `clients/go/client_test.go`.
