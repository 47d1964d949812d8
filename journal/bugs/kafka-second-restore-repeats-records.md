# A backup that was restored twice had its unwritten records written twice

Found by a model attacking the [fix to restores](kafka-restore-loses-unwritten-records.md).

**Showed:** the first restored cluster wrote the 100 records, and was given up. The second wrote them again.

**Cause:** the first had committed its progress only in its own group, which the second does not know of.

**Fix:** a transaction with inherited records also moves the cursor of the sink that was backed up, if the topic is the same.

**Tests:** `SinkPumpTest.aSecondRestoreOfOneBackupFindsWhatTheFirstHasWritten`.

**Cost:** the account must be able to commit offsets in that sink's group.
