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

## Who says that the disk returns

At first every SIGTERM took that path. That weakened 0.8.0's promise that a node which has handed over holds nothing that is needed: a pod that was scaled in became a lost machine.
No stop can both leave three whole copies elsewhere and take a time that is independent of the rows, without a standing fourth copy. So somebody must say which is wanted.

| option | so |
| --- | --- |
| Copy for ten seconds, and then rely on the disk. | It is weaker than 0.8.0 for all that takes 10 to 30 s to copy, and it copies for a node that returns. |
| A setting, or a hook in the chart. | Neither can tell a restart from a scaling in. |
| A command that announces the restart. | It needs credentials on each machine, and must reach each named job's controller. |
| **SIGUSR1 declares a restart, and SIGTERM means what it did.** | systemd has `RestartKillSignal` for just this. A forgotten declaration costs time, and no safety. |

SIGTERM keeps the quick swap with standbys. A repair that a stopping node waits for aims to end in 10 s, within `bulk-rate`.
`R14Kept` now counts the disk of a node that is away, unless a fault has harmed that disk. The mutant `drop-a-restarted-copy` shows it.

## What it gives

Five nodes with TLS, 256 partitions and 60,000 rows ran on three busy cores with the quick compiler alone, under 130 HTTP calls a second behind a balancer that asked `/readyz` every second.
In each restart of the controller's node, the handover took 3.8 s, the process ended after 6.4 s, and the node served again after 10 to 10.5 s. No call failed, and no read was stale.
`status` allowed the next restart after 30 s, since ownership came back four partitions a round. A node now gets a third of what it lacks in each round.

[One run with large rows](../experiments/planned-restart/run.py) had five nodes on twelve cores of a busy machine, 256 partitions and 400,000 rows of 4 KB, which is 320 MB of its own rows for each node.
The load was 40,000 events, 4,000 reads and 1,000 updates a second, and 110 HTTP calls a second through a balancer. None of those 16,575 calls failed or was stale, and no answer was wrong.

| seconds after the signal | the process ended | it served again | healthy | the next may restart |
| --- | --- | --- | --- | --- |
| SIGUSR1, three nodes | 6.5 to 6.6 | 9.8 to 11.0 | 13.8 to 18.1 | 29.5 to 34.8 |
| SIGTERM, one node | 7.9 | 11.1 | 11.4 | 42.8 |

`status` also waits until no node is loading standbys. Otherwise the next handover would wait for those loads, and grow with the rows again.

## Wrong guesses

- The minute first began at the node's removal. In the simulator, a node that handed over and never stopped then kept its partitions moving for ever. It now begins with the handover.
- An operator's drain of a node that is owed places would have waited for a repair that nothing asked for. The copies of a draining node no longer spare a repair.
- With epochs every 250 ms, a controller that had just resigned opened another epoch before it heard that it no longer led, and its successor aborted that. It now opens none for an interval.
- A stopping controller handed over the lead in the same moment as its producers. In one of 28 simulated rolling restarts, the new controller then let one read turn stale. The lead now goes two intervals later.

## Still open

- A checkpoint that falls due during a restart is now a delta, which the returning node fetches. A base is still written after an erasure or when a partition has shrunk, and the node then gets that place by a copy.
- The next restart waits about 16 s after health. In that time the node loads its rows, takes its partitions back, and the standbys are spread again; those parts were not timed. A claim could remember that its node was the owner, so that it loads those rows while it catches up and gets them back in one round.
- Neither the delta nor the quicker return was measured alone. Tidewater's full load, systemd and a kubelet were not tried.
- With all five nodes on one core, a stopped process took over a minute to go, and was once seen as a zombie with a thread left. The likely cause is a thread of idle priority, which needs the processor to end.
