# Many watches of one client lagged by seconds, unmarked

Found by a model testing the limits.

**Showed:** Changes came up to 1.8 s late with 100,000 watches, and 7.2 s late with 400,000. No watch said `stale`.

**Cause:** A client wakes 64 rows' watches in a millisecond. A watch's timer began only with its read, so the wait for its turn never counted.

**Fix:** `EpochTicks` tells a watch when it has waited an interval for its turn, and the watch says `stale`. It then waits without a limit, in the order of arrival, so none starves. A timer for each watch would have done the same with more memory.
The pace stays, since it protects the client's other calls and the nodes.

**Cost:** An overloaded watch's `stale` turns on and off in each round.

**Test:** `RowWatchTest.aWatchThatOthersHoldUpSaysStaleAndThenCatchesUp`.
