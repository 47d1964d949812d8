# `/healthz` gave 503 at the limit on connections

Found by a model testing the clients.

**Showed:** with 4,096 connections open, a probe was refused, so a supervisor could end a sound node.

**Cause:** a connection past the limit was turned away before its request was read.

**Fix:** 64 more connections may stay for a second. `GET /healthz` is answered on them, and anything else is refused as before. A flood of new connections can still take those places.

**Test:** `LimitsTest.pastTheLimitOnConnectionsComesARefusal`. **Cost:** up to 64 TLS handshakes at a time for connections that are refused.
