# A large control state kept a restart of all from ending

Found by a model testing disks and restarts.

**How it showed.** After 18 deploys of a 15 MiB jar, all nodes were restarted. The founder began a control generation every 5 s, and the others refused its frame of 281 MB.

**Cause.** A regroup sent the whole state in one call, and a call holds 256 MiB at most. A joining node got it in one message too. Old jars stayed in the state for up to `checkpoint-age`, however large they were.

**Fix.** Both send `SnapshotPart`s: 8 MiB a round in a regroup, and a chunk a message in a join. Once old jars take more than 32 MiB, the lineage that names them is checkpointed at once, which frees them.

**Other ways.** Refusing a deploy past some size would bound the state outright. But a deploy is the only way out of a job that hangs, and such a job can hold up the checkpoints that would make room.

**Tests.** `RegroupTest.aStateThatFitsInNoCallOutlivesARestartOfAll` and `OldJarsTest`.

**Cost.** Repeated deploys of a large jar cause checkpoints. The state is still held in the heap, several times over, and its snapshot is one array.
