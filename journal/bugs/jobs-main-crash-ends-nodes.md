# Main crash ends nodes

Found by a model testing the running system. It is open.

**Shows:** The code of `main` crashes in native code, exits through reflection, or fills the heap inside one long call into the JDK. The record ends one node after another.

**Cause (read):** `main` runs in the process of the node, and only calls in the job's own code are guarded.

**Test:** `bugs/jobs-main-crash-ends-nodes`, which is expected to fail.
