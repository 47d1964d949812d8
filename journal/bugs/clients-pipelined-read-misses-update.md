# An HTTP read behind an update on its connection lacked that update

Found by a model testing the clients.

**Showed:** A connection sent a ban and a read of that row together. The read got 404, unmarked, at an epoch before the ban's stamp.

**Cause:** Each request's session came from its own header alone, and a pipelined read cannot carry the token of an answer that has not come.

**Fix:** `PipelinedWrites` keeps a connection's stamps by row, and the epochs of its posts. A read of such a row, a read behind a post and a query start from them.
A connection keeps them once it has had two requests open at once, or while its requests have the same token, or none, and the same forwarding headers. The second sign covers a sender whose TCP holds the read back until the answer comes. No timing can tell that sender from one that has waited.

Rejected: one session for each connection, since a proxy's clients would wait for one another. Passing on whole tokens, since their filters would make other rows wait. Serving only the requests that are decoded when the answer leaves, since the port decodes no further while one request waits.

**Elsewhere:** `POST /v1/read`, ordered queries and reads behind a post had the same fault, and share the fix. So do [pages of outputs](clients-output-ignores-session.md).

**Cost:** A read waits for the next epoch if its connection has just updated its row. That also holds for callers who share a connection and send neither tokens nor forwarding headers.

**Test:** `PipelinedReadsTest`.
