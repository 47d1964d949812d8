# A stopping port said "unknown" while the update could still land

Found by a model checking clients' histories.

**How it showed.** A node ended while its packets to one owner were delayed. Its HTTP port answered 504 at once. The caller set the row anew through another node, and the first update then overwrote that, in 8 of 8 rows.

**Cause.** The client holds an unknown outcome back until the try's time limit has passed, but it did not do so once it was closed. The gateway closes its clients when the node ends. The kernel goes on sending after the process has gone.

**Fix.** A port's client holds such calls back even when it is closed, since its event loop is the node's. The gateway then waits for the requests under way before it closes their connections, because a closed connection tells the caller "unknown" just as well. HTTP and Redis share this code.

The same hold was missing when a node that passes an update on answers "unknown". A later refusal then ended the call early. That answer now counts as a lost try.

A Java client of a user still fails its calls at once when it is closed, as the guarantees say. Its event loop ends with it, and waiting in `close` would stall every program's exit.

**Cost.** A stop takes up to 5 s longer if an update is under way at its very end.

**Tests.** `StoppingPortTest`, and `AbandonedTryTest.aRefusalWaitsForATryThatANodeHasPassedOnAndLost`.
