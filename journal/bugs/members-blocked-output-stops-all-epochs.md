# A worker that hung on one machine stopped all epochs

Found by a model testing the cluster's membership.

**How it showed.** The job's fold printed a line, and on one node the reader of the output stopped. No event committed anywhere, and the node stayed `up`.

**Cause.** Tasks were timed only when their epoch committed, so an owner that never finished was never late.

**Fix.** Heartbeats say for how long a worker has stood at one record, and after 4 s [the node is fenced](../stuck-workers.md). If its heir hangs too, no further node is. Printing no longer blocks either, in `main` or in a named job, since a node's output goes through a bounded queue.

The same reading found that `Starvation` compared owners with members that had no work, beside which any owner looks starved. It now takes its medians over owners.

**Cost.** One store for each record. A job that hangs on one key gets one healthy node fenced. The heartbeat has a new field, so a stuck node is fenced only once the upgrade is finalized.

**Tests.** The two classes `StuckWorkersTest`, `IdleMembersTest` and `ConcurrencyTest`, with the mutants `wait-for-a-stuck-worker`, `fence-every-stuck-heir` and `compare-with-idle-members`.
