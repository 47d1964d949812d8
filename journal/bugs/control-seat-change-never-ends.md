# A change of seats never ended once its new seat had gone

Found by a model testing the core.

**Showed:** a voter restarted, and ended again while the leader was filling its new seat. With all five nodes up, the seat then stayed empty for good, and no drain of a voter could end.
It also took no fault: once three of the first five seeds had been replaced, each further node gave up the seat that it was invited to.

**Cause:** Ratis looks at a new seat's progress when that seat answers, or after 700 ms without a commit. Epochs commit more often, so it never timed out, and no other change could begin.
An invited node looked for the leader only at the seeds in its first round. It found none, and concluded that the leader was gone.

**Fix:** each failed call to a new seat makes the leader look at its progress (`RaftLinks.handleException`), so the change fails after five seconds of silence and is made anew. An invited node also asks the voters that its invitation names.

**Tests:** `NewLeaderTest.aChangeWhoseNewSeatHasGoneIsGivenUpWhileRecordsCommit` and `FailoverTest.aNewNodeKeepsItsSeatThoughTheSeedsHaveGone`. Both failed before.

**Cost:** none.
