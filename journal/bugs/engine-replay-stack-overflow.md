# A replay overflowed a stack that the first run had fitted

Found by a model testing the engine.

**Showed:** a fold matched long comments with a recursive regex. After `cluster stop` and `cluster start` the cluster halted as "not deterministic", and `accept-replay` went on without 267 to 449 of 5,500 counts.

**Cause:** interpreted frames are several times larger than compiled ones, and a replay in a new process is interpreted. `Folder` made a dead letter of any failure, also in a replay.

**Fix:** a record in lineage has succeeded, so a replay never makes a letter. On any failure it takes the record back and folds it again on a thread with 256 MiB of stack (`DeepStack`). Any failure, because parsers wrap the overflow.
If that fails too, the job is not deterministic: the stage's own table differs, and `status` names the stage.

| other option | why not |
| --- | --- |
| Larger stacks for all workers | Only the ratio between the first run and the replay matters. |
| Every replay on a deep thread | A hand-over for each standby's fold, outside the workers' priorities and their measure of starvation. |

A fold that catches the overflow and writes something else depends on the machine, and is reported as not deterministic.

**Test:** `FailedReplayTest`. **Cost:** a thread for each record that fails in a replay; none otherwise.
