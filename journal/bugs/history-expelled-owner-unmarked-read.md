# An owner that was expelled alive answered without an acknowledged update

Found by a model testing histories of requests under faults.

**Showed:** a firewall reset the other nodes' connections to an owner. Its successor acknowledged an update within 0.5 s, and a plain `HGET` through the old owner then gave the old value.

**Cause:** a refused connection counted as a dead process, so the successor did not wait for the old owner, whose lease still ran.

**Fix:** a node vouches for what is current for 700 ms after the controller last heard it (`Lease.vouches`), and otherwise refuses an account's reads and marks all others stale.
The wait has moved from the new owner to the controller, which knows what it has granted. It activates no term until each node that left a trio has confirmed the new generation, or has stopped vouching (`Leavers`, `Leases.whenKnown`).
A new controller counts from its takeover. The time no longer depends on `suspect-after`, so no setting makes a read wrong. It does rest on monotonic clocks that run at the same rate, and on a deposed controller granting nothing after its successor's takeover.

**Also tried:** waiting out the whole lease of one second. A silent node then took over a second to replace, which `PassingOverTest` forbids. Counting the producers' two intervals from the new owners' reports, and not from the activation, broke `StaleReadsTest`, and was dropped.

**Tests:** `FormerOwnerTest`. The simulator's sessions now also read as a pool does, from every node, and `P4Session` judges those reads. The mutants `activate-under-a-lease` and `vouch-for-ever` show that it notices.

**Cost:** the time until every partition has an active owner again, in an idle, simulated cluster of five, one run each:

| fault | without the wait, ms | with it, ms |
| --- | --- | --- |
| a node is killed | 32 | 703 |
| the controller is killed | 156 | 841 |
| a node is paused | 1,097 | 1,097 |
| the controller is paused | 690 | 1,250 |

The new owner loads, copies the log and runs the next epoch during the wait, so it adds less to a failover under load. One test's timing had to follow: `StreamsTest` gave reads one second from the end of a recovery to be fresh, and now gives them three intervals.
It had passed only because the recovery ended 0.6 s before it began to count, and `StaleReadsTest` requires stale reads for two intervals from that end.
