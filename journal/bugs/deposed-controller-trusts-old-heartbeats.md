# A deposed controller took old heartbeats for a majority

Found by a model running the simulator. It has not been tried on real processes.

**Shows:** on 5a0222aa, seed 63673 fails `P4Session`. The controller is cut off, another takes over, and a new owner acknowledges an update. The links then heal before the control log has told the first controller that it is deposed. That node answers a read without a token from its old epoch, marked stale, where it should refuse.

**Cause:** `Leases.alive` dates a sign of life by its arrival. The heartbeats that waited in the cut links arrive together, so the old controller believes that it hears a majority, and grants itself a lease by which it vouches.

It needs a leader that still believes in its lead after an election elsewhere and the new controller's wait of 700 ms. The simulator's control log allows two seconds. Ratis should step down sooner, but nothing here makes sure of it.

**Fix:** once the controller has not heard a majority for 400 ms, which is less than voters wait before an election, later heartbeats renew no lease until the control log has committed a record that it proposed afterwards (`ProvenLead`). It proposes an empty one if it has nothing to decide.

**Cost:** after such a silence, or a pause of the controller, leases resume one commit of the control log later.

**A second case:** on cf9eae00, seed 25764 had an election that did not wait. Two voters did not hear of it, and with the deposed controller they were a majority, whose leases it went on renewing. Its own node had long followed the successor.
A controller now grants nothing once its node knows of a later takeover (`itGrantsNoLeaseOnceItsOwnNodeFollowsAnother`).

**Not covered:** the same while the deposed controller hears nothing from its successor either, and a voter that asks to join counts for both. No seed has shown that.
Renewing leases only by commits of the control log would cover it, at several fsyncs a second, and a slow disk of the voters would then end all leases.

**Later,** a script showed that case, and [one rule replaced both fixes](../permanent-stops.md#a-deposed-controller-that-renews-leases).

**Considered, and not built:**

- Dating a heartbeat by its sender's clock. A machine whose monotonic clock has stood still would then look silent long afterwards, and a `Join` has no time at all.
- Resigning after a second without a majority. An overloaded controller would cause elections.
- A round trip: a heartbeat repeats the time of the controller's last message, and only that time counts. That would shorten every lease by a heartbeat's interval and delay.

**Test:** `DeposedControllerTest.oldHeartbeatsDoNotLetItVouchForARow`, which showed the stale row before.
