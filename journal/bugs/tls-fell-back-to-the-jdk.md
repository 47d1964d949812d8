# TLS fell back to the JDK's

No release had this. It was found by a model testing the Redis port with storms of connections.

The change that lets nodes [renew certificates](../renewing-secrets.md) named the JDK as the provider of all TLS contexts. BoringSSL was still shipped, and no longer used. The JDK's TLS [costs twice as much for each byte](../peer-links.md), and its handshakes run in Java on the client loop.

Five nodes shared two cores, and 1,000 clients connected to one of them at once, four or five times. Another client sent `PING` every 5 ms.

| | slowest `PING` of each storm, ms |
| --- | --- |
| before that change | 61 to 139 |
| the JDK's TLS | 1,790 to 3,665 |
| BoringSSL again, beside [a wait for handshakes](../../experiments/handshake-wait) that was not kept | 609 in the first storm, and then 72 to 151 |

Netty chooses the provider again. The live key and trust managers work with BoringSSL too. `TlsTest` checks the provider, a renewal and a change of authority. A running cluster was also taken by hand from its own EC authority to one with RSA keys.
