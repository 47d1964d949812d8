# Small saved updates of one wide, watched row made every owner fail

**Found by** a model testing the cluster under stress.

**How it showed.** A job sent a table's changes to an output. One row held 750 kB, and 750 callers each added 1 to it within one interval. All were acknowledged.
Each owner of the row then failed in turn, on a message over 512 MiB or for lack of direct memory, and did so again after a restart of all.

**Cause.** Updates were limited by their own bytes, not by the changes that they make, and an epoch had to apply all that had its stamp.

**Fix.** Three parts.

- `ChangeRoom` foresees each change's size from the row, and refuses updates with large changes once they would fill a quarter of a round.
- What cannot be foreseen, such as a change that the job fans out, [overflows the epoch](engine-shuffle-outgrows-memory.md), which is aborted.
- The updates are then applied by *partial* epochs, each up to a quota of changes (`Arrears`). The control log records how far each partition's log has been applied.
  A stamp promises that every epoch from there on holds the update, so partial epochs are never readable, take no input and fire no timers, and the logs keep their entries until the last piece has committed.
  A cluster that 2a61588c left in the loop comes back this way.

**Also considered.** Refusing alone misses rows that an event widens while the updates arrive, and does nothing for a cluster that is stuck. Splitting messages alone leaves six copies of an unbounded size in memory.
Stamping the updates again would break the tokens that clients already hold. Merging a key's changes would break "two writes are two changes".

**Tests.** `ShuffleLimitTest.savedUpdatesAreAppliedInPiecesOnceAndNoReadShowsAPart`, with the owner's death and a restart of all between two pieces; `AllowanceTest`.
The simulator draws small limits, so its runs with outputs have partial epochs. The mutants `apply-a-piece-twice`, `read-a-partial-epoch` and `forget-deferred-updates` break each rule.

**Cost.** The control state has a new format and the control log a new decision. The first update of a watched row in each epoch reads that row, if the watched fields may be over 4 kB.
While pieces are applied, reads are stale, input waits, and updates of watched tables are refused as busy.
The rows that saved updates lead to, such as an output's records, must fit the node, or the pieces [wait for room](memory-pieces-outgrow-the-machines.md).
