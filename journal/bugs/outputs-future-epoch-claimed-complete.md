# A read of an output claimed an epoch that had yet to come

Found by a model testing outputs.

**Showed:** `from=999999` answered that the reader had all records through epoch 999998.

**Cause:** a new cursor counted as complete up to its start.

**Fix:** after its first read, a cursor is complete only as far as the nodes say. It still skips the records before its start.

**Cost:** none.

**Test:** `OutputRecordsTest`. `OutputRecordsTest` was seen to fail with the fix switched off.
