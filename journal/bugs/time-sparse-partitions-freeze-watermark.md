# Sparse Kafka partitions freeze the watermark after a gap

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** After 20 quiet minutes, eight partitions get a rightly dated record in turn, one every 2 s. No record is folded in 80 s.

**Cause, by reading.** It came with 3eac2308, which judges a jump by its partition's own time. A partition that was silent for ten seconds is forgotten, so its next record is a jump from the watermark, and holds that for ten seconds. One partition or another is always in doubt.

**Test.** `bugs/time-sparse-partitions-freeze-watermark`, which is expected to fail.
