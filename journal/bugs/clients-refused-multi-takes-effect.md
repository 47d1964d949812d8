# A refused `MULTI` took effect, and reads then gave "QUEUED"

Found by a model testing the clients.

**Showed:** a node had its limit of requests in flight while another was paused. `MULTI` was answered `OVERLOADED`, and each later `HGET` on that connection gave the string `QUEUED`. `/healthz` gave 503.

**Cause:** a transaction changes when a command arrives, but `Pipeline` later refused any call while the limit was reached, also one that the node answers by itself.

**Fix:** such calls are never in flight, and take nothing of the limit (`Call.isLocal`). They are the commands that manage a connection or a transaction, refusals, and the two probes.

**Test:** `LimitsTest.whatTheNodeAnswersByItselfIsNotRefusedAtThatLimit`. **Cost:** none.
