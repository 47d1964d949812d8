# An erasure saved long-expired rows again once their table was watched

Found by a model testing the operator's tools.

**Showed:** rows that named a key expired, a deploy added `changes()`, and the cluster was restarted. `erase` ended, and the new bases held the key.

**Cause:** bases and backups kept every expired row of a watched table, for the sake of its report. But rows that expired [before the watch's date](operator-restart-reports-old-expiries.md) are never reported.

**Fix:** bases, backups and loads keep an expired row only if its deadline is later than that date.

**Tests:** `SweptRowsTest.rowsFromBeforeAWatchAreInNoBaseAndOutlastNoLoad` and `aBackupHasOnlyTheExpiredRowsThatAreToBeReported`. **Cost:** none.
