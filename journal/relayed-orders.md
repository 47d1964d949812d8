# The controller's packets between a tick and a commit

[Deputies](deputies.md) have since replaced the relays of this page.

## The problem

In the simulator, with 75 µs a packet, 1,000 streams and the updates of 1x, 300 nodes took 237 ms from tick to commit. The target was 150.
Each packet that the controller exchanges with every node costs 22 ms there. Two are needed without aggregation, the report and *prepared*, and the epoch itself takes about 60. So the least is about 105 ms.

## What each change gained

`simulate scale 300 4096 1000`, four epochs each.

| after | ms, events alone | with updates |
| --- | --- | --- |
| 0.6.0 | 210 | 237 |
| the first round's time goes in the packet of *prepared*; updates and lineage had changed too | 172 | 196 |
| one owner of each row of the grid passes on the tick and the opening | 150 | 168 |
| the heartbeat goes in the packet of the report | 103 | 114 |

We expected most from the relay. A timeline then showed the opening leaving 25 ms after the last report. The heartbeat that was meant to share the report's packet went when the tick came, and the report after the routing.
That made two packets, which TCP acknowledges at once.

| question | choice |
| --- | --- |
| Who relays? | The owners of a row take turns. A fixed relay that was slow would make its whole row look slow, and have it fenced. |
| What about order? | An order waits for the version of the state that it names. A tick that arrives after a later one is dropped. |
| Are decisions and leases relayed? | No. A dead relay must not hold back the decision that removes it, and a lease must follow the decisions on one link. |
| Are answers gathered by rows? | No. A paused relay would make its row look silent. It is what a thousand nodes would need. |

## The commit's input goes with the opening

Every member follows every stream's offset, so the controller sent 17 bytes for each stream to each node. Commits cannot be relayed. But the opening is, and an owner that has prepared an epoch has its opening.
So the opening now carries the offsets, and the commit leaves them out for those owners. At 300 nodes and 1,000 streams the controller's bytes fell from 6.2 MB an epoch to 1.2.
The time from tick to commit rose from 98 ms to 102, and with updates from 107 to 115, since the relays now carry those bytes before the commit. By arithmetic, the last node hears of the commit 15 ms sooner.

## What still grows faster than the fleet

The controller still exchanges about eleven packets with each node in an interval. At 75 µs each, that fills its core at 600 nodes. Gathering the reports by rows would leave about seven, which are heartbeats, leases and commits.
So a thousand such nodes need those relayed too, with a way around a paused relay that is quicker than a read lease. That is not built.

The grid's packets grow with the fleet times its root.
Each pair of nodes keeps a connection, which carries nothing until it is needed.
