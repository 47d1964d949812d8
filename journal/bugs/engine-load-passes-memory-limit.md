# A recovery after a deploy added a vector passed the memory limit

Found by a model testing the engine.

**Showed:** a deploy added 1,536 floats to 200,000 narrow rows. At the next restart, two nodes took 1,640 MiB under a `memory-limit` of 1 GiB.

**Cause:** a load looked for room once for each few megabytes of chunks, but a vector of zeros packs into one byte or none.

**Fix:** `ChunkLoader` cuts its batches at 1 MiB of unpacked rows. Near the limit, it spills each batch before it unpacks the next. The two nodes now take 736 and 715 MiB.
If the disk takes no rows, the load waits for room between two batches, or two epochs of lineage.

**Elsewhere:** a replay whose small records make wide rows [spills them too](engine-cold-delete-stops-commits.md), and so does a standby.

**Cost:** a load that does not fit runs at the disk's speed.

**Test:** `ColdWorkTest`.
