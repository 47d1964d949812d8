# 300 and 1,000 machines

The question: does the epoch protocol hold at Tidewater's 300 machines, and what gives way first beyond that?

`simulator/simulate scale NODES 4096 STREAMS` runs the real controller, epochs, engine and storage with default limits
and 500 ms epochs. Streams have names of 45 bytes, and are spread over the nodes. Updates come at Tidewater's 50,000 a second,
because their messages depend on the rate. Events are only 20,000 an epoch, a fiftieth of Tidewater, because more add bytes but no
messages. Sizes are those of the encoded messages, without TCP or TLS. The counts are exact for one run of three epochs; those with
1,000 streams include some moves by the balancer. The simulator's links have no limit on bandwidth, so every time below is worked out
from the counts, not measured. The largest run needs a heap of about 15 GB.

| per epoch: messages, bytes | 90 nodes, 200 streams | 300, 300 | 300, 1,000 | 1,000, 1,000 |
| --- | --- | --- | --- | --- |
| a node sends, when idle | 6, 384 | 6, 370 | 6, 370 | 6, 365 |
| a node sends, under load | 1,363, 164 kB | 961, 79 kB | 1,661, 142 kB | 2,125, 128 kB |
| of that, blocks and shuffle | 287, 36 kB | 598, 36 kB | 1,296, 90 kB | 1,998, 102 kB |
| the controller sends and takes, when idle | 562, 35 kB | 1,822, 111 kB | 1,822, 111 kB | 6,022, 365 kB |
| the same, under load | 946, 0.37 MB | 3,116, 1.5 MB | 3,516, 4.3 MB | 11,689, 14.5 MB |
| the same, in the epoch in which a node dies | 1,531, 0.88 MB | 4,865, 2.3 MB | 6,112, 6.0 MB | 19,058, 17.1 MB |

The control state is 0.74 MB at 300 nodes, and 0.78 MB at 1,000.

## What broke at 300

The controller sent each node the whole manifest (16 bytes an attempt) and the whole commit (76 bytes a stream). With 300 nodes and 1,000
streams that was 28.0 MB an epoch: 150 to 590 ms at the 45 to 175 MiB/s measured on small machines, of the 350 ms that an epoch aims at.

| option | verdict |
| --- | --- |
| Pass both down a tree | Not built. It alone removes the product of nodes and streams, but a dead relay leaves its subtree behind, and ticks and leases would overtake commits. |
| Send a node only its own streams' positions | Not built. Any node takes any stream, and a scan lists them all. |
| Leave out what members know: names, starting offsets and readers' ids | Chosen: 13 bytes a stream in place of 92, with no new way to fail. The control log keeps the whole record. |

It is now 4.3 MB, or 23 to 90 ms. Heartbeats and leases had been over half of the controller's 5,889 messages. In a cluster of more than ten, nodes that do not
vote now beat every 300 ms. The controller also looked at every member after every message, and now does so every 25 ms.

## What breaks first now

1. **The all-to-all shuffle.** Each node sends every owner a block for each read task and each later round, even an empty one. That is 2,600
   messages a second at 300 nodes with 1,000 streams, and 4,000 at 1,000 nodes, which is all that one small core can do with a good p99.
   It grows with the streams. The remedy is one message for each owner at each tick, for all of a node's small read tasks.
2. **The controller's message rate:** 7,000 a second at 300 nodes and 23,000 at 1,000, all on one protocol thread. Two small cores were measured
   at 30,000 round trips a second, so at 1,000 nodes the controller should own no partitions.
3. **The controller's bytes, again.** They are still nodes times streams. At 1,000 of each they take 80 to 310 ms. On the slowest network half of an epoch's
   350 ms goes at a product of about 600,000, such as 300 nodes with 2,000 busy streams. Beyond that it needs the tree.

Each arriving shuffle block once made its receiver search for all of them again, which was the largest item in a profile of the 300-node run.

Updates hardly batch at this size: at 300 nodes, 83 a node in each epoch went out in 165 appends, nearly one for each heir of each.
Bounding the heirs' spread helps only lineage here.
