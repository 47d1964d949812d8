# A loop that emitted into a filter never ended

Found by a model that read the code.

**Showed:** a fold or `flatMap` that emits without end is stopped at 256 MiB. If a later step dropped all its records, it ran for ever, and no epoch committed.

**Cause:** only records that reached the shuffle counted.

**Fix:** each call of `emit` counts too, up to 250 million for one record. Encoding the dropped records to count their bytes would slow every filter.

**Cost:** one increment for each emitted record.

**Test:** `LargeRecordTest.aLoopEndsAlthoughAFilterDropsAllItsRecords`.
