# Waiting for a lost node's senders by name

## The problem

When a node is lost, no member can speak for the events that its senders still hold. Reads were therefore stale for two intervals from the end of each recovery.
Producers were also awaited by a sum of hashes, which any producer that started or ended meanwhile spoilt, at a cost of five seconds. With a kill every 10 s, 13 to 31% of reads were stale.
The least possible is none: reads turn stale 950 ms after a tick, and a sender can move in 100.

## The design

Each member tells the controller which streams come and go (`SenderList`). The controller keeps, for each stream, the members in the order in which it turned to them. A stream is missing if the last of those is lost or fenced.
Once none is missing, up to four epochs come ahead of the beat, until one lacks no more than a tenth of an interval.

| how the next controller learns the names | so |
| --- | --- |
| In the control log | Each change would be a record for every node, or would wait up to an interval for a commit. Not built. |
| Each member tells all voters | A member that is no voter does not know who is. Not built. |
| **The controller sends the voters a copy** | Leases carry the copy's version. If a member knows of a later version than the new controller has, a loss costs the full five seconds. |

The order matters. A node that a producer has left without a word still lists it, and excuses its silence. That must not pass for its having turned up.

## Silent producers

One paused client of 100 events a second made 24% of all reads stale. P6 is now narrower: a producer that was on time and falls silent is excused until it is heard again. The `producer` weather then has no stale read. **That is a change of the promise, and no gain.**
To know that no bytes of the producer lie unread, the node has the connection's event loop poll once more. That costs the path of requests nothing, where a time for each read would.

## What it gained

Shares of stale reads among 15 nodes, before and after this change alone. The earlier figures are of runs of 60 s on another day, and the later of one run of 30 s.

| `bench/weather` | 4,096 partitions | 205 partitions |
| --- | --- | --- |
| `kill-10` | 31%, then 5.5% | 13%, then 0.65% |
| `pauses` | 29%, then 16% | 25%, then 7.5% |

## What went wrong

The simulator's producers gave no progress reports, so no seed could have noticed the margin's removal. They now do, and `P6Fresh` counts their events from when they were given. It catches three mutants, and found two faults of the first version:

- **An old answer stood in for an overdue one.** A member had answered a tick before a missing producer came to it. That tick did not count, but the member's time was kept, and the next tick used it. No answer from before the last sender's return counts now.
- **A fenced node that was back hid its missing producer** from the next controller, which took "missing" to mean "last seen at a node that is out". The directory now says which senders are missing.

A producer that has reached only a node which is already paused is known to nobody. The old margin covered it by chance, for a second or two. The manual now says that it counts once it reaches another node.

## Two holes that 50,000 seeds found

Each gave an old read that was not marked stale, at `c2bc68c2`.

| seed | cause | rule since | cost |
| --- | --- | --- | --- |
| 44530 | A controller lost a node with two producers, and was replaced before it had passed its directory on. Its successor knew that its own copy was outdated, but acted on that only if it lost a node itself. | An outdated directory alone starts the wait for unknown producers. | Reads are stale for up to five seconds after such an election, even if no node was lost. |
| 41935 | A sender without progress reports had batches at two nodes. The first node was fenced, but only the node that a sender had turned to last counted. | Such a sender is missing when any of its nodes is lost. | If the sender had already moved on, freshness waits two intervals for nothing. |

Seed 20448 had the symptom of the first, and passes with these rules. We did not trace it.
