# A restore into an empty spare skipped the records that the sink had yet to write

Found by a model attacking the [fix to restores](kafka-restore-loses-unwritten-records.md).

**Showed:** the spare was started with the same sink while the topic was new. After the restore its sink neither waited nor wrote the backup's 100 unwritten records.

**Cause:** the sink had saved a cursor in the empty cluster, and went on from it.

**Fix:** a saved cursor names the cluster that its own had been restored from. One that names another, or none, counts as no cursor. The same holds for a predecessor's.

**Tests:** `SinkPumpTest.aCursorThatASpareSavedBeforeItsRestoreIsPassedOver`.

**Cost:** each new writer reads one row. A restore of a backup of the fifth release leaves no such trace, so a spare's sink does not wait then.
