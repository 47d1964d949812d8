# A burst behind a refused record expired unread

Found by a model reading the [fix to refused records](kafka-sink-refused-record-loses-others.md).

**Showed:** in a test, 500,000 records followed one that the brokers refused. When the output dropped them all, the sink had read only the first 32 MB, and missed the rest.

**Cause:** the sink read ahead only onto the heap, and had to bound that.

**Fix:** past 32 MB it reads ahead into a file without a name in the node's data folder (`Spill`), up to a quarter of the disk's free space.

**Rejected on paper:** to give up the refused record early, which an earlier fix did, and which loses one that an operator could have saved. To write the others first, which breaks the order of a key's records.

**Left:** records are missed, and counted, if they outgrow that space too, or if the sink's writer fails after the output has dropped them.

**Test:** `SinkPumpTest.aBurstBehindARefusedRecordIsWrittenThoughItOutgrowsTheHeapThatASinkMayTake`.

**Cost:** that disk space, and unpaced writes to it, while a record is refused.
