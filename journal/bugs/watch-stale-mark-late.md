# A watch stayed unmarked for its read's whole timeout

Found by a model testing watches from the manual, before any release had them.

**How it showed.** With three of five nodes frozen, a watch said nothing for 5 to 10 s. Its silence means that the rows are fresh and unchanged.

**Cause.** The watch reported an outage only when its read failed.

**Fix.** A read that is open for an interval gives a stale event at once, and its answer makes the next event.

**Test.** `WatchTest.aWatchSaysStaleInAnOutageWithoutWaitingForItsReadToFail`, whose reads have a timeout of an hour.
