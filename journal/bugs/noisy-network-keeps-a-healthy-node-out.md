# On a noisy network, a healthy node stayed fenced

Found by the simulator, before 0.9.0 was released: seed 2002409 on b8f86b2f7, and seeds 3004006 and 3006458 on 76b54bacd. 0.8.0 has no such probes.

**Showed:** a node that had been fenced for a real fault did not return in the two minutes after the fault ended. `status` said that its network was slow, and an erasure waited for it. No answer was wrong. Each cluster had 14 or 15 nodes but only two partitions, and on every link a few answers in a hundred took over 20 ms. A cluster in which every node holds a partition is not affected.

**Cause:** a fenced node [is compared with the others](../judging-by-harm.md), and all members probe it. The others were timed only along their replica sets. So nothing timed the nodes without partitions, which looked flawless. They were the majority, so the limit stayed at its floor, and the noise on the fenced node's 13 links kept passing it.

**Fix:** while a node is fenced, each node without partitions probes the fit members in turn, one in each beat. That is as many probes as an owner sends. No rule or limit changes, and a cluster with no fenced node sends nothing more.

**Figures:** the script below ran with 8 seeds at each of five latencies from 0.2 to 8 ms. With 14 nodes and two partitions, 12 of those 40 runs kept the healthy node out before, and none with a first form of the fix. With 4, 12 or 100 partitions, or with 7 nodes, none did in either case. No sick node returned.
A fix changes a seed's course. So the three seeds, and four more that were picked for many nodes, few partitions and a slow network, also ran with the new probes held back for each node's first 250 beats. All seven then settled.

**Test:** `NoisyNetworkTest`.
