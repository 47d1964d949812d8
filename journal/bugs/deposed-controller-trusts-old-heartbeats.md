# A deposed controller takes old heartbeats for a majority (open)

Found by a model running the simulator. It has not been tried on real processes.

**Shows:** on 5a0222aa, seed 63673 fails `P4Session`. The controller is cut off, another takes over, and a new owner acknowledges an update. The links then heal before the control log has told the first controller that it is deposed. That node answers a read without a token from its old epoch, marked stale, where it should refuse.

**Cause:** `Leases.alive` dates a sign of life by its arrival. The heartbeats that waited in the cut links arrive together, so the old controller believes that it hears a majority, and grants itself a lease by which it vouches.

It needs a leader that still believes in its lead after an election elsewhere and the new controller's wait of 700 ms. The simulator's control log allows two seconds. Ratis should step down sooner, but nothing here makes sure of it.

**Considered, and not built:**

- Dating a heartbeat by its sender's clock. A machine whose monotonic clock has stood still would then look silent long afterwards, and a `Join` has no time at all.
- Resigning after a second without a majority. An overloaded controller would cause elections.
- The sound fix is a round trip: a heartbeat repeats the time of the controller's last message, and only that time counts. That changes a message and the path of every lease.

**Test:** `DeposedControllerTest.expectedToFailOldHeartbeatsDoNotLetItVouchForARow`.
