# A backup marks rows as expired that are live at its epoch

Found by a model testing the operator's tools.

**Shows:** a row of a watched table expires between a backup's snapshot and its next request. The file marks it as expired, so `import` and `restore --restart-lifetimes` leave it out.

**Cause:** the backup took the batch time of the newest epoch in `status`.

**Fix:** it takes that of the snapshot's epoch, and moves the calendar's time back by as much. If the controller changed in that moment, or 120 epochs passed, that time is not known, and the backup takes a new snapshot.

**Test:** `DeployDuringBackupTest.aRowThatExpiresAfterTheSnapshotIsLiveAtItsClock`. The fix costs nothing.
