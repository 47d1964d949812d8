# `erase` and `get --sync` failed under overload

Found by a model testing the core; the journal admitted it.

**Showed:** with a hundred senders, both ended after 10 s and blamed a node that was answering.

**Cause:** a sync waits for all input that has arrived, acknowledged or not. Only exports and backups fell back on counting two commits. A first fix made every sync count them, but within its one timeout, and epochs took 4 to 26 s.

**Fix:** a sync that is unanswered after four intervals asks every node for its epoch. If all answer, the cluster is only slow, and each of two commits gets a time of its own: six of the client's timeouts, or the one that the caller set with `withTimeout`.
The error then says that no epoch has committed. `TT.GET` on a new connection needs only the nodes' answers, and no longer gives them just a quarter of a second.
Exports, backups, `follow --until-now`, an output's `from=now` and `restore` wait in the same way (`AcknowledgedEpoch`).

**Test:** `SyncTest`.

**Cost:** a slow sync asks every node for its epoch. If all nodes answer but no epoch commits, as when a job hangs, it fails after a minute and not after 10 s. The first plain read of a new Redis connection can wait 12 s behind a backlog.
