# Small blocks over a grid

## The problem

Each node sent every owner a message for every read task and for every round, empty or not. Among 90 two-core servers that was 600 packets a node and epoch, in one burst,
and 15 ms of work took 200. With 1,000 busy streams it was 1,000 blocks a node, at any size.

## The design

The owners stand in a square. A small block goes along its sender's row to the relay in its receiver's column, and then along that column. A block of 32 KiB or more goes straight to its owner.
Each sender starts with the column and the row after its own. Up to seven owners stand in one row, where every owner is its own relay and there is no second hop.

| question | choice | rejected, and why |
| --- | --- | --- |
| How does a receiver tell an absent block from a late one? | Each relay sends one parcel a round. It holds the small blocks, and names the large ones. What it does not name is empty. | Marks in the manifest: the controller would send each owner a bit for every attempt and column, and it is the bottleneck already. |
| When does a relay pass the first round on? | At the epoch's opening, since the manifest tells it whom to wait for. It passes on only what was admitted. | On arrival: one message for each sender and receiver again. On a timer: one more constant, and still no mark. |
| When does a reader send? | With its report, or once 32 KiB wait for a relay. | At the opening: both hops would follow it. |
| What if a relay is late? | Nothing. | The plan was to keep each block, and send it direct. But a relay is an owner, and no epoch ends without every owner. A way around it would only let the others wait at the next barrier. A relay that is passed over ends the generation, and all is sent again anyway. |

A late relay makes its whole column late in the first round, which the detector reads as a sign. So a node takes its wait for relays off that time.

## Counts

From `simulate scale`, with 4,096 partitions: packets that a machine sends in an epoch, with TCP's and the links' acknowledgements. `ScaleTest` holds the limits.

| nodes | limit | 1,000 streams: mean, busiest but the controller | the controller |
| --- | --- | --- | --- |
| 90 | 150 | 130, 131 (1,080 partitions) | 726 |
| 300 | 300 | 194, 214 | 2,217 |
| 1,000 | 600 | 295, 311 | 5,783 |

With 20 streams and 600,000 events a second, the simulator gave 113 for 90 nodes and 604 for the controller. The median of 87 real servers sent 102, and their controller 727.
Under the whole load, the median server's packets fell from 2,750 a second to 1,770. The grid and [the shared connection](peer-links.md#one-connection-for-both-directions) went to the fleet together, so their parts are not known apart.
By the counts, the grid takes a node's messages among 90 from 141 to 69 an epoch, and the connection takes a message from four packets to two.

The controller's bytes grow with nodes times streams, since every member follows every stream's offset: 23 MB an epoch at 1,000 of each. Streams of a few events an epoch add a checksum for each event, which nearly tripled them.

## What went wrong

- **Connections that nobody had made.** The old shuffle connected every pair at the first epoch. With the grid, most pairs first met when a reader sent its first large blocks. Among 90 cold servers, four readers were passed over for stalled links,
  and 8 s went by without an epoch. A failover, which lays the grid out anew, would have met the same. Nodes now connect that lane ahead of need, and a dial that must lose is refused before TLS. The next two cold starts had no stall.
- **The first model of packets** had TCP acknowledge every write, which gave the controller 1,137 packets and 300 nodes an epoch of 500 ms. On a busy lane the answer carries the acknowledgement.

## Heartbeats that share the epoch's packets

With Tidewater's million events in an epoch, 300 simulated nodes took 260 ms, and the controller's machine was busy with packets for 70% of the time. Heartbeats, their leases and the acknowledgements of those were over a third of them.

Among more than ten nodes, a member that is no voter now sends a heartbeat with its answer to the tick, and with *prepared*. Their leases go with the opening and the commit. A heartbeat goes alone only after a third of `suspect-after` without one,
which is mostly once an interval, while no epoch runs. The longest gap grew from 200 to 233 ms.

| simulated, 20 streams | the controller's packets an epoch | ms from tick to commit |
| --- | --- | --- |
| 82 nodes | 646, then 546 | 67, then 66 |
| 300 nodes | 2,342, then 1,723 | 260, then 172 |

Sending the lone heartbeat on the node's own beat would have spread it better, but then either the gap is 300 ms, or as many go alone as before.

## What is left

The controller still talks to every node: a tick, a report, an opening, two notices of progress and a commit in each epoch. With tunnels that cost 75 µs a packet at each end, it is most of an epoch at 300 nodes, and cannot keep up at 1,000.
Sending ticks, openings and commits along the grid would mend that, but a dead relay must not hold back the decision that expels it. That was not built.
Folding `Ran` into `Prepared` saves one of the eleven. It was tried and not kept: it moved the simulator's dice so that the rolling restart showed one stale read, and there was no time to find out why.
