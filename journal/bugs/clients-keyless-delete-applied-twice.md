# `curl --retry` applies a delete without a key twice

Found by a model testing the clients.

**Showed:** The first answer was lost, five events came, and the retry deleted them too.

**Cause:** A node cannot tell a repeated request without a key from a second delete. The node made up a key, but named it only in the answer, which is what was lost.

**Fix:** Every HTTP update needs an `Idempotency-Key`, as an add and a Redis update already did. The refusal shows a header that works. The port no longer makes up keys.

0.8.0 rejected this fix, because moderation tools that send no key stop at the upgrade. That is a loud failure with a one-line remedy, and the bug was a silent one.
Two other ideas fail. Taking an equal request within some time for a retry would drop a true second delete. Refusing such a repeat would fail a tool that deletes twice on purpose.

**Cost:** An upgrade step. A `set` or `delete` now also takes a fingerprint's memory.

**Test:** `HttpCallsTest.anUpdateWithoutAKeyIsRefusedWithAHeaderThatWorks` and `aDeleteThatIsSentTwiceLeavesWhatCameBetween`.
