# A stop used up the time of an output's older records

Found by a model testing the clients.

**Showed:** an output was kept for 60 s, and a deploy set 5 s. After a stop of 65 s, its 100 unread records went five seconds after the start.

**Cause:** an output's clock leaves out a stop until the records from before it have gone. It took the output's present time for that.

**Fix:** it also waits for the output's floor, which is the last deadline from before the deploy.

**Test:** `OutputFloorsTest.aStopCountsAgainstNoRecordFromBeforeTheTimeWasShortened`. **Cost:** none.
