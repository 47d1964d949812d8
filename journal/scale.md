# 300 and 1,000 machines

The question: does the epoch protocol hold at Tidewater's 300 machines, and what gives way first beyond that?

`simulator/simulate scale NODES` runs the real controller, epochs, engine and storage with 4,096 partitions, default limits
and 500 ms epochs. Every node has one producer. Updates come at Tidewater's 50,000 a second, because their messages depend
on the rate. Events are only 20,000 an epoch, a fiftieth of Tidewater, because more add bytes but no messages. Sizes are
those of the encoded messages, without TCP or TLS. The counts are exact for one run of three epochs. The simulator's
links have no limit on bandwidth, so every time below is worked out from the counts, not measured.

| per epoch | 300 nodes: messages | bytes | 1,000 nodes: messages | bytes |
| --- | --- | --- | --- | --- |
| a node sends, when idle | 13 | 748 | 13 | 749 |
| a node sends, under load | 966 | 76,213 | 2,134 | 124,367 |
| of that, blocks and shuffle | 598 | 23,862 | 1,998 | 60,786 |
| of that, the update log | 326 | 15,872 | 99 | 4,787 |
| of that, lineage | 24 | 19,936 | 16 | 6,126 |
| the controller sends and takes, when idle | 3,887 | 224,250 | 12,987 | 749,250 |
| the same, under load | 5,183 | 4,962,720 | 20,332 | 52,659,731 |
| the same, in the epoch in which a node dies | 8,144 | 6,361,810 | 26,986 | 52,959,455 |

A node's death took 11 records of the control log at either size. The control state is 0.74 and 0.78 MB.

## What breaks first

1. **The controller's outgoing bytes.** It sends each node the whole manifest (16 bytes an attempt) and the whole commit
   (about 35 bytes a stream), so its bytes are nodes times streams. At the 45 to 175 MiB/s measured for one stream on
   small machines, 5 MB take 27 to 105 ms of an epoch at 300 nodes, which fits. At 1,000, 53 MB take 290 to 1,120 ms, which
   does not. On the slowest network, the 350 ms that an epoch aims at are used up at about 550 nodes, or by 300 nodes with
   about 1,000 busy streams. So the number of streams matters as much as the number of machines. The remedy is to pass
   both down a tree, or to send a node only the positions of the streams that it holds.
2. **The controller's message rate:** 10,000 a second at 300 nodes and 41,000 at 1,000, over half of them heartbeats and
   leases, all on one protocol thread. Two small cores were measured at 30,000 round trips a second, so at 300 nodes the
   controller wants more than one core, and at 1,000 it should own no partitions. Heartbeats at 250 ms would halve the rate.
3. **The all-to-all shuffle.** Each node sends every owner a block for each read task and each later round, even an empty
   one: 1,200 messages a second at 300 nodes, and 4,000 at 1,000, which is all that one small core can do with a good p99.
   Every further read task on a node adds a block for each owner.

Nothing in the counts breaks at 300, so none of these remedies was built. One thing was mended: each arriving shuffle
block made its receiver search for all of them again, which was the largest item in a profile of the 300-node run.

Updates hardly batch at this size: 83 a node in each epoch went out in 163 appends, nearly one for each heir of each.
Bounding the heirs' spread helps only lineage here.
