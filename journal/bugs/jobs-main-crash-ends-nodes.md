# A crash in the code of `main` ends node after node

Found by a model testing the running system. Part of it is open.

**How it showed.** One record made a fold halt its process through reflection. Each node that took over the row ended in turn.

**Cause.** `main` runs in the node's process, and only direct calls of `exit` and `halt` were guarded.

**Fix of the exits.** Calls through `Method.invoke` and through method handles are guarded too, and the record becomes a dead letter. A deploy of native code to `main` is refused unless a parameter allows it. That check reads the jar's constant pools, so it also refuses a library that is bundled and never used.

**Fix of the restart.** A restarted node used to load the job at once, and could crash again before an operator's rollback got through. `main` now has the `CrashGuard` of named jobs. No parent sees how a node ended, so `CrashNote` keeps that in the data folder:

| the last process | counts as a crash |
| --- | --- |
| left a report of the JVM, or ran out of heap | at once |
| ran native code, and ended without being asked to | from the second time in a row |
| was killed or lost power, and ran no native code | never |

The first plan went by reports alone, but a native `_exit` leaves none. Counting every unclean end would have slowed each recovery from a power cut. `-XX:ErrorFile` cannot be set in a running JVM, so `bin/tidetable` has to find the data folder in the node's arguments.

**Open.** Native code that was allowed, or a heap that fills inside one long call into the JDK, still ends each node that runs the record, once for each wait.
The controller cannot tell such a death from a machine's. Giving up a record after two deaths would make dead letters of sound records under the very failures that the cluster promises to survive. Running `main` in a child process would cost 240 to 390 MB on each node, and `--empty-main` already offers that.

**Tests.** `FatalCodeTest`, `CrashNoteTest` and `MainCrashTest`. `bugs/jobs-main-crash-ends-nodes` is expected to fail because nodes end. It then restarts them and rolls back while the record keeps coming, and exits with 2 if that does not work.
