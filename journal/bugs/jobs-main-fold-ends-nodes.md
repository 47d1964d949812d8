# One event ended node after node

Found by a model testing the faults that the manual admitted.

**How it showed.** A fold of `main` sized an array by an event's field. One event ended three of five nodes within 6 s.

**Cause.** Nodes ran with `-XX:+ExitOnOutOfMemoryError`, and the sender gave the event to each next owner. A call of `System.exit` did the same.

**Fix.**

- `ClassRewriter` changes a job's classes as they load. `exit` and `halt` throw. Allocations are checked against a `HeapBudget`, which stops the job's code while the node's threads still have room.
- `OutOfMemoryExit` replaces the JVM option. It ends the process as before, unless the refused thread is in a job's code. That covers one huge allocation inside the JDK, such as `new ArrayList<>(n)`.
- The record becomes a dead letter, which takes its place in lineage. So no replay or standby has to fail in the same way. A fold that catches the error fails all the same, since a replay might have room.
- A record that has succeeded gets more room in a replay. If it lacks room there, it tries again, one such record at a time. It never becomes a letter: after ten tries the node fails.

**Rejected.** Dropping the option alone lets a library swallow the node's own lack of memory, and many small allocations still fail other threads. A fixed limit on allocated bytes fails folds that only make garbage.
Stopping the thread from outside may hit it in the middle of a row's write.

**Cost.** A counter before each call from a job into the JDK, and a look at the thread's allocations every 32 calls. It was not measured. A record that fills the heap holds its epoch for some seconds, and causes full collections.

**Elsewhere.** Filters, maps, merges, timers' folds and the steps after `changes()` had the same fault, as had named jobs. They share the fix.

**Still open.** A crash in native code, an exit through a method handle, and a heap that is filled by one long call into the JDK [still end each process](jobs-main-crash-ends-nodes.md) that gets the record.
Code that keeps its allocations in static fields makes dead letters once the heap is nearly full, and a replay on such a heap fails its node.

**Tests.** `FatalCodeTest`, `GreedyJobTest` and `OutOfMemoryExitTest`. The last showed that the JVM's callback must be linked while there is still heap: otherwise it fails, and is called again without end.
