# Certificates and secrets that change while nodes run

A new certificate needed a rolling restart, nothing showed its expiry, and an account had one secret.

**Contexts stay, and their managers change.** Six places hold a TLS context, among them clients that the node makes for itself. Swapping contexts would have changed each. A key manager and a trust manager that read one volatile `Identity` change none.

**A wrong order of steps is found by trying.** A rule on the node's own files cannot know what the other nodes trust: a new authority and its certificate, put on one node, fit together and cut that node off at its next connection.
So a node that gets another authority's certificate, or drops an authority, first makes a TLS connection to each member's control port with the new files. In TLS 1.3 a caller's handshake ends before its certificate is judged, so the port echoes two bytes. A plain renewal needs no trial.

The first trial took a broken handshake for a node that is out of reach. On real nodes with RSA keys, every peer hung up while the caller was still signing, so the node went ahead of all others. Now only an echo counts, once the connection has been made.

**Two secrets are two hashes on the account's line.** Streams and idempotency keys go by the name, so nothing else changes. A connection remembers the hash that it used, and is closed only when that goes.

The problems use the code `unfit_node`, since the last release's clients cannot decode a new constant. `cluster.secret` still changes only with a stop.
