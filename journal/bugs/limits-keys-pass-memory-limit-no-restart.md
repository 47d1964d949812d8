# limits-keys-pass-memory-limit-no-restart

Found by a model testing 0.9.0, whose code the line numbers name.

Kind: stop after an ordinary restart. Nothing is lost, and a higher `memory-limit` ends it.

Promise (docs/settings.md): `memory-limit` is "Memory for the whole process"; a full node "takes updates until they add a further 0.1"; "Reads always go on". After a restart of all, "Calls wait until the rows are loaded from disk" (docs/failure-scenarios.md).

Trigger: updates with idempotency keys, as all HTTP and Redis updates have, until the keys' answers fill the nodes; then a restart of all with the same settings. The script uses `memory-limit = 1GiB`, 256 partitions and only 5,000 small rows. It needs six cores, 20 GB of disk and 14 minutes.

Seen, 2 of 2: the nodes went on taking 30,000 and more updates a second at a pressure of 1.2 to 1.6, and reached 1.3 GiB resident (1,078 MiB in the control; mapped files count). With 52 million keys, no epoch had committed 180 s and 245 s after the restart, when the runs ended. 12 and 18 partitions were still unloaded, a number that fell only slowly, and 37 epochs had been aborted.

In one run a healthy node was fenced three times, and `status` said "Bring lost nodes back" with all five up. With 3 GiB the cluster served after 69 s, with right rows. With 38 million keys, a restart took about 105 s; with 11 million, 37 s.

Cause (read): the live heap is measured after young collections (node/memory/LiveHeap.java:42), so the pressure swings by 0.4 between samples. `Reserve.follow` (core/wal/Reserve.java:30-38) starts again after each sample below 1, and counts its 0.1 from the next sample, often a peak. Nothing else refuses updates below 85% of `-Xmx` (core/wal/Updates.java:228), which is 3 GiB under any limit.

A load, unlike an update, stops at the limit itself (core/replica/LoadBudget.java:26, node/memory/MemoryLimits.java:59). So the nodes cannot load what they took. Keys expire only by committed epochs, so waiting frees nothing.

Elsewhere: `RowBudget.partitionBytes` and `StandbyBudget` count only rows. So `UnloadedPartitions` hands whole groups of partitions from one full node to the next, which throws half-done loads away, and standbys are built and dropped by turns.

**Fix:** the answers lie [off the heap](../a-store-for-keys.md#memory), where their bytes are counted. They add to the memory pressure, and to a partition's size for the balancer. `KeyBudget` refuses new keys from a pressure of 0.75, and asks for epochs meanwhile, so that keys expire in a cluster without other input. A load drops the answers that have expired since each checkpoint, and so does a standby that gets no lineage.

**After the fix,** the same script on six cores: the nodes took 3.8 million keys, stood at a pressure of 0.75 to 0.83 and 706 MiB resident, and refused further keys. After the restart reads were fresh in 27 s, and all rows were right.

**Cost:** keys used to lie in the heap's part of the limit, which counts as taken anyway. They now compete with rows. Five nodes of 1 GiB take 5,400 keyed updates a second for good, at the default `key-lifetime`.

**Test:** `KeysAtTheLimitTest`, with the mutant `keys-without-a-budget`.
