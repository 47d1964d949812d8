# A slow clock holds the watermark after a gap

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** After two quiet hours, every sixth record of a partition is dated an hour back. The watermark stays an hour old.

**Cause, by reading.** It came with 3eac2308. `PartitionJumps` believes the record within the gap, and each such record takes back the jump to the present.

**Test.** `bugs/time-slow-device-holds-watermark-after-gap`, which is expected to fail.
