# A crash in the code of `main` ends node after node

Found by a model testing the running system. Part of it is open.

**How it showed.** One record made a fold halt its process through reflection. Each node that took over the row ended in turn.

**Cause.** `main` runs in the node's process, and only direct calls of `exit` and `halt` were guarded.

**Fix.** `Method.invoke` is guarded too, and the record becomes a dead letter. `FatalCodeTest` has the case.

**Open.** A crash in native code, an exit through a method handle, or a heap that fills inside one long call into the JDK still ends each node that runs the record.
The controller cannot tell such a death from a machine's. Giving up a record after two deaths would make dead letters of sound records under the very failures that the cluster promises to survive. The fix that is left is to run `main` in a child process, as named jobs are.

**Test.** `bugs/jobs-main-crash-ends-nodes`, which now crashes in native code, and is expected to fail.
