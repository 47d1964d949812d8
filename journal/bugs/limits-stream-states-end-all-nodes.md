# limits-stream-states-end-all-nodes (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/limits-stream-states-end-all-nodes) shows it.

Kind: crash, and a stop that does not heal. Use within the documented limits, then an ordinary fault.

Promises: F12 and C2 (a restart of all), F1 (one node's end), J11 (a state of 1 KiB), L1 (1,000,000 streams), L7 (a full node stops input, and reads go on).

Trigger: 45,000 streams each commit 15 batches with `client.send(stream, from, to, batch, state)` and a state of 1,024 bytes. The load ends, and nodes are killed and started again. The heap is the default, and `memory-limit` is 6 GiB.

Seen, 2 of 2 runs with a control folder of over 700 MB:

- 725 MB, first with a draft of this script: one node that was not the controller was restarted. Within 100 s three others had run out of heap, and no read was answered. After a restart of all, with no load, all five ended with "Java heap space", and nothing was served.

- 734 MB: after a restart of all, three nodes ran out of heap within 60 s, at which the script ends.

At 395 MB and 613 MB the cluster came back, in 77 s. From about 400 MB, input is refused now and then as "memory is at its limit", with advice to add nodes or delete rows. It is taken again after each collection, so the state keeps growing.

No wrong row was seen. A larger `-Xmx` was not tried, and probably gets the cluster out.

Cause (read):

- `StreamPosition.advance` (core/metadata/StreamPosition.java:54-66) keeps the state of each of a stream's last 16 commits, and the one before: up to 17 KiB a stream, on every node's heap. Only a stream that has been idle for 4,096 epochs is trimmed (`Streams.java:76`).

- `IngestService.refusal` (:289) bounds the number of streams, and nothing bounds their bytes.

- A voter and the member each hold a copy, and snapshots, `StateTransfers.imageOf` and quorum recovery (`RatisHost.image`) encode the whole state into one array. So a restart needs more heap than the guard ever sees while input comes.

Same mistake elsewhere (read only): Kafka partitions and files have states too. Marks and checksums take room in each busy stream even without a state. `ClusterState.jobs` keeps a whole jar for each version that lineage still names. `disks-large-state-no-restart` and K115 are relatives.

`run` needs six idle cores, 22 GB and about eight minutes. `--control` sends the same batches without states, and passes (1 of 1, with a control folder of 66 MB).
