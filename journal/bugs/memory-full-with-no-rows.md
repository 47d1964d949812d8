# A cluster with no rows stayed at its memory limit

Found by a model that followed the runbook. It is [fixed](engine-aborted-epoch-leaves-memory-full.md).

**Showed:** five new nodes, short of processor time, had 16 partitions and `row-memory-limit = 2MiB`. The controller was elected again during their first ingest, of 200,000 viewers.
No event committed, yet every node's memory pressure stood at about 2, and did not move for over seven minutes. Events were refused, and `table delete --all` found nothing to delete. No checkpoint was written.
After 120 updates of new keys, checkpoints had been written, and the pressure was under 0.5. The last reading before those updates was 17 minutes old.

**Likely cause, from reading the code:** `PeakRows` reserves room for a partition's peak, which seems to include the rows of an aborted epoch. Only a new base frees that room.
`Checkpointer.hasShrunk` asks for a base only if the partition has changed since the last one, and no event can change it while memory is full.
