# A stop was measured wrongly during pieces, and after a restore

Found by a model reading [the fix of batch time after a start](operator-batch-time-after-a-start.md), and shown in the simulator.

**Showed:** all nodes stopped for 90 s while a batch was applied in pieces, and batch time stayed that far behind, although no row had a lifetime.
A node that was down while a restore set batch time back by an hour made it jump by that hour at the next start of all, so rows expired early.

**Causes:** each piece's commit set the stopwatches back to a batch time that stood still. The controller believed the member that had measured the longest stop.

**Fix:** a commit that leaves batch time where it was does not set the stopwatch. A controller that starts after one treats all that was measured as the pieces' pause.
A stopwatch keeps the epoch that set it, and the controller believes the one with the highest.

**Left:** a pause with a stop in it is made up at once only if it is under 1% of the shortest lifetime, or [what the pieces wrote would expire unread](memory-pieces-expire-updated-rows.md).
A stopwatch that has missed a restore is still believed if all the other machines have restarted.

**Tests:** `StopInPiecesTest`, `MeasuredStopTest.aNodeThatWasDownWhileARestoreSetBatchTimeBackIsNotBelieved` and `BatchClockTest.aStopDuringPiecesDoesNotUseUpTheLifeOfWhatTheyWrote`.

**Cost:** the `stopwatch` file has format 2, and the answer to a tick has changed. A measured pause of over ten minutes is now made up at once under a job with timers too.
