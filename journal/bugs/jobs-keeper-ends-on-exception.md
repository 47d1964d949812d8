# An exception could leave a job without a process

Found by a model reading the code.

**How it showed.** It was never seen on a cluster.

**Cause.** An unchecked exception while `Child` made an assignment or a bulletin ended the thread that restarts the process.

**Fix.** Both now count as the end of one process, so another is started.

**Test.** `ChildTest`, for the assignment.
