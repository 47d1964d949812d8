# Founding waits for dead node

Found by a model testing the running system. It is open.

**Shows:** A node dies while a named job is first deployed. The job does not start until that node is back.

**Cause (read):** `Founder` waits for all nodes that were up at the deploy.

**Test:** `bugs/jobs-founding-waits-for-dead-node`, which is expected to fail.
