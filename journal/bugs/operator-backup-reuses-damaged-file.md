# A backup reuses a damaged file, and deletes the last sound backup

Found by a model testing the operator's tools.

**Shows:** a data file was cut to 0 bytes. The next backup reused it, succeeded, and pruned the only backup that could be restored.

**Cause:** a layer was reused if the names of its files were present.

**Fix:** `PartWriter` verifies the checksum of every file of a layer before it reuses the layer, and otherwise writes those rows again. Comparing sizes would miss a flipped bit. Verifying only before pruning would still let a backup succeed that cannot be restored.

**Elsewhere:** the last check of a backup still looks only at names. It guards against another run's pruning, and each reused file has been verified by then.

**Cost:** each run reads the compressed files that it may reuse, while its snapshot is held. In a bucket, that is a download of about one backup.

**Test:** `BackupSeriesTest.aFileWithOneFlippedBitIsNotReused`.
