# Bug 1351: the Go client leaked sockets at a paused gateway

**Found by** an independent test of the clients.

**How it showed.** A program with 20 watches over TLS went from 26 to 884 open files in a minute, while its gateways were paused.

**The cause.** Since Go 1.23 a dial goes on when its request is cancelled. Only the TCP connection had a timeout, so each check left a handshake that waited for ever.

**The fix.** A handshake has 4 s.

**The test.** `tests/system/clients/test_go_over_tls_leaks_no_sockets_at_a_hung_gateway.py`.
