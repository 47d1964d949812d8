# limits-returned-node-stays-idle

Found by a model testing 0.9.0, whose code the line numbers name. Its script is `bugs/limits-returned-node-stays-idle` at `968269d1a`.

Kind: an overload that outlasts its cause by many minutes, after one ordinary fault. Nothing is lost, and reads are marked stale.

Promise: the brief's second failure at scale, a death after which "the backlog grows without bound". docs/runbook.md cures an overload with "Add nodes", and says "Partitions then move to the new node while the cluster serves".

Trigger: five nodes, each on its own core, hold about 85% of their capacity. One dies, and is back 15 to 20 s later with an empty disk. The load never changes. (deploying.md asks for more spare room than that, but the cluster is whole again.)

Seen, 2 of 2: with the script's settings, 135 s after its return the node owned 143 of its 819 partitions, followed 20 of 1,638, and used 40% of its core. The other four were full, all reads were stale, and the producers had fallen from 21 to 41 s behind. At that 1.7 partitions a second, its share would take eight minutes. Under a tenth of the load (the control) it took 22 s.

With default settings and JVM, it owned 269 and followed 30 after 225 s. 94 to 100% of reads were stale in all 150 s that were sampled. The other four, with most standbys dropped, only held the backlog at 21 to 28 s. Their shares swung between 860 and 1,130 partitions, and their checkpoints fell behind: each disk grew from 4 to 10 GB.

Cause (read; the rate fits): while epochs are late, the balancer acts once in eight intervals (core/controller/placement/Balancer.java:94), and then keeps only partitions/256, so 16, of its moves (`keepFew`, :120 and :128-134). An empty node needs two moves for each partition that it is to own, and those moves are what would end the lateness.

Only a stopping or full node is exempt. `levelBySpeed` is not limited, but swaps only with standbys, and an empty node is nobody's standby. (The node was also fenced for some seconds while it started, when `cluster start` shared its core. The rate above was measured after that.)

Elsewhere (read): a node that is added to an overloaded cluster, which is the runbook's remedy, or that returns with its disk after its places have been given away, meets the same rule. journal/bugs/overload-and-planned-work.md admits the rule's cost only for a drain.

In a third run the backlog stayed at 15 to 20 s, with all reads stale, while the node used a third of its core. The script counts that as the bug too. Its search for the capacity is unsteady on a noisy host: a fourth run could not be set up, and one control chose a load that even the whole cluster did not hold.

**Fix:** a round of moves costs an epoch about as much with few moves as with many. So rounds stay rare while epochs are late, but only a drain is still cut down to a few moves. Reading the code showed three more brakes:

| brake | now |
| --- | --- |
| No follower moved while over a sixteenth of the partitions were being repaired, as they are after a death. | `FollowerMoves.seatNewcomers` gives the node enough places to own its share, in one round. It replaces second followers, so no other node loads anything. |
| The node was given a third of what it lacked in each round. | While epochs are late it is given all. |
| Its loads were background work, which gets an eighth of a worker while epochs are late, even on an idle node. | A node that lacks its share loads at the standbys' urgency. |

The three were not timed apart. With them the script passed, at 1.9 million events a second:

| seconds after the return | 0 | 15 | 30 | 45 | 60 | 75 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds of backlog | 8.3 | 8.2 | 7.5 | 4.4 | 2.1 | 0.8 |
| partitions owned, of 819 | 0 | 0 | 78 | 787 | 787 | 787 |

From 15 to 30 s the node's core was full, with a cold JVM and about 10 s of lineage to replay. In that run its other places still came 16 at a time, so it followed only 372 partitions at the end. That limit is gone too, but only the simulator has run the final form, and real nodes have not run it with standbys.

**Cost:** for each new node, over a share of the partitions are being copied at once, where the limit was a sixteenth of all. Their former followers keep their copies meanwhile (R14). A real repair that starts then shares the pace with those copies.

**Test:** `NewcomerBesideLateEpochsTest` fails without the fix.
