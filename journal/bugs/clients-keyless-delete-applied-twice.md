# `curl --retry` applies a delete without a key twice

Found by a model testing the clients.

**Showed:** The first answer was lost, five events came, and the retry deleted them too.

**Cause:** A node cannot tell a repeated request without a key from a second delete.

**Fix:** None, so this is a known issue. The manual now asks for a key on every update that may be sent again.

Rejected: demanding a key, as for an add. 0.7.0's manual offers a delete without one, so moderation tools that follow it would stop deleting at the upgrade, also those that never retry. Taking an equal request within some time for a retry would drop a true second delete.
Refusing only such a repeat fails for the same reason: a delete, five events and a second delete are the same bytes on the same connections as this bug, and the node's write of the lost answer succeeds. So a tool that deletes twice on purpose would fail now and then.

**Cost:** None.

**Test:** `HttpCallsTest.expectedToFailADeleteWithoutAKeyIsAppliedOnceIfItIsSentTwice`.
