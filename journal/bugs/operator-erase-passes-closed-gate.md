# An erasure's delete did not wait for a copy to load

Found by a model reading the code, and reproduced on a real cluster by a model testing feeds.

**How it showed.** A job looked each deleted row up in a copy, and counted the matches. A row that was erased before the copy had loaded was never counted. One that was erased with the copy loaded was counted.

**Cause.** Such a table takes no updates during a load, but an erasure's delete was exempt. Its change then ran against a part of the copy. In the first epoch after a deploy it became a dead letter instead, which the erasure deleted.

**Fix.** The exemption is gone.

**Cost.** An `erase` in such a table waits for the load. If the load outlasts the client's timeout, the command fails and asks to be run again.

**Test.** `FeedGateTest.anErasingDeleteWaitsForTheCopyToo`, which failed before the fix.
