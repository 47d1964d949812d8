# Two scans of one table in one snapshot broke each other

Found by a model reading the client.

**Showed:** the first scan failed with "page 1 is not the next of partition 0".

**Cause:** a node keeps one cursor for each snapshot, table and partition.

**Fix:** a scan that finds the cursor in use reads that partition in slices, as listings do, which need none. Slices have no deadlines, so a scan with deadlines that comes second is refused.

**Test:** `ScanUnderChangeTest.scansOfOneTableInOneSnapshotDoNotDisturbEachOther`.
