# A restart that copies nothing

## The problem

A node that got SIGTERM waited until all its history was written anew on other disks, and was given places the same way at its return. That took 33 to 120 s a node, and grew with the rows.

## The options

| option | so |
| --- | --- |
| Fence the node. | It exists, and moves all partitions in one record. But it aborts the epoch, makes acknowledgements wait for leases, and counts against the machine. |
| Stop at once, as in a crash. | Repair starts at once, and reads turn stale. |
| **Swap with standbys after a commit, and give the places to temporary replicas.** | No epoch is aborted. It needs one new fact in the control log: that this absence is planned. |

`Decision.Restart` replaces `Drain`, whose replay must not change. The stopped node's disk counts as the third copy of old history, as a fenced node's does. So the data still outlives any two lost machines, though it may have to wait for the stopped one.
Repair starts after a minute, at a return with an empty disk, or when a second holder of the partition is missing. [An earlier wait](coming-back.md) was undone because it also covered crashes, where the disk may be gone.

Moves went 16 owners and 64 places at a time, which needed ten rounds for a node of five. They now take a third of the node's share a round. Nothing is levelled for load while the node is away.

## What it gives

Five nodes with TLS, 256 partitions and 60,000 rows ran on three busy cores with the quick compiler alone, under 130 HTTP calls a second behind a balancer that asked `/readyz` every second.
In each restart of the controller's node, the handover took 3.8 s, the process ended after 6.4 s, and the node served again after 10 to 10.5 s. No call failed, and no read was stale.
`status` allowed the next restart after 30 s, since ownership comes back four partitions a round. Large rows and Tidewater's load were not measured.

`status` also waits until no node is loading standbys. Otherwise the next handover would wait for those loads, and grow with the rows again.

## Wrong guesses

- The minute first began at the node's removal. In the simulator, a node that handed over and never stopped then kept its partitions moving for ever. It now begins with the handover.
- An operator's drain of a node that is owed places would have waited for a repair that nothing asked for. The copies of a draining node no longer spare a repair.
- With epochs every 250 ms, a controller that had just resigned opened another epoch before it heard that it no longer led, and its successor aborted that. It now opens none for an interval.
- A stopping controller handed over the lead in the same moment as its producers. In one of 28 simulated rolling restarts, the new controller then let one read turn stale. The lead now goes two intervals later.

## Still open

A checkpoint that is due anyway makes a temporary replica whole, and the returning node then gets that place by a copy.
