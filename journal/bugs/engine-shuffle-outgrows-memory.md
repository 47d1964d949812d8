# Nothing bounded what an epoch shuffles

**Found by** a model testing the engine.

**How it showed.** A job joined each event with 3 kB, and one `ingest` of 27 MB made the hot key's owner run out of direct memory, and then each of its heirs.

**Cause.** Epochs were sized by input bytes and by time. A round kept all that it emitted, and the sizer learnt only from epochs that committed.

**Fix.** A round may make, and a node may get for one round, at most `Tuning.shuffleBytes`: 128 MiB by default. Past that the engine drops what it makes (`RoundBudget`), the node tells the controller, and the epoch is aborted.
Its updates, what had fallen due, and its input are then tried apart (`Allowances`), and the one that overflows gets an eighth of its `Quota`. Quotas grow back towards rounds that are half full.
Read tasks [keep to the input's quota](stress-burst-stops-input-for-good.md), down to one batch an epoch. A batch that overflows alone is [stored, and applied in pieces](memory-split-post-409-half-applied.md), down to one event.
If even that overflows, it is tried with a limit of 256 MiB a round, and past that it is a dead letter.
A record that alone makes over 256 MiB is a dead letter, since no epoch could send it.

**Also considered.** Learning the ratio from committed epochs comes too late for the first large one. Spilling to disk would take any size, but changes lineage, links and standbys at once.
One quota for all work was simpler, but the simulator showed timers firing late because of input.

**Tests.** `AllowanceTest`, `ShuffleLimitTest`, `StoredBatchTest` and `PortionsTest`. The simulator's small `epochBytes` make about one overflow a run.

**Cost.** A burst that fans out meets about four aborted epochs before its size is found, and during them updates of watched tables are refused as busy.
Each record that is sent costs a few comparisons more.

**Later,** one update or timer [got the same limit](../permanent-stops.md#one-update-or-timer-that-makes-too-much) as one event.

**Left.** All senders' blocks for one round may be on their way to one owner before it can say that they are too many.
