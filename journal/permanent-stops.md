# Ways in which the cluster stopped for good

Models found each of these on 0.6.0. The deadlock of seed 33779 has [its own page](bugs/simulator-partition-never-recovers.md).

## Voters in one failure domain

A voter that was away for 3 s lost its seat to a random node. With nine nodes in three zones, one zone held three seats after one or two reboots, and its loss ended the cluster.

| option | verdict |
| --- | --- |
| The controller names the five nodes that should vote. | Not built. Only the control log knows whether a node can take a seat, and one with a failed disk would leave a seat empty. |
| Choose a replacement by domain, and move nothing otherwise. | Not enough. After a zone's outage two zones share five seats. |
| Choose by domain, and move one seat at a time while a domain has two voters more than another with a free node. | Built, as `VoterCandidates`. The control log, its model in the simulator and `status` share that one rule. |

The leader used to probe one random spare. It now probes two for each degree of crowding, because two seats can change at once, and because the emptiest domain may not answer. With one probe for each, the second seat of a lost pair could go to the fullest zone.
On nine real nodes, rounds of restarts then left the seats at 2/2/1, and the cluster outlived the loss of a zone.

## A drained voter

A drain that leaves four nodes is refused, and a voter is never `drained`. Two things had leaned on the old meaning:

- A node that gets SIGTERM waited for `drained`, and it keeps its vote on purpose. It now goes by a field of its own, `holdsCopies`.
- `drain` waited for ever when another node died meanwhile, since the draining node then has to take the dead one's seat. We had not foreseen that: an older bug's script timed out. The command now fails, and says why.

Many of the simulator's clusters have five nodes. A refusal would have taken their moving partitions away, so its operator hands over where it may not drain.

## Slow readers

Replies counted against the budget only once a connection was paused, which left about 290 KB a connection free. So did one reply of any size. Netty's default allocator then kept the freed buffers.

Now each buffer that the socket does not take at once counts, by its capacity. Closing whichever connection finds the budget spent, as before, would now hit any healthy client with a large reply. So the connections that have gone longest without reading are closed.
The default budget shrinks with a small `memory-limit`, and nodes use the pooled allocator, as their links always have. Its speed was not compared with the default's.

With 4,000 such connections to a node of 2 GiB, memory off the heap went from 186 to 363 MB, and events were taken throughout. It had gone to 1,339 MB, and stayed there.

## One update or timer that makes too much

When one update or timer for each node still overflowed, the next epoch had no limit at all. It now has 256 MiB, as one event has. The hard part is whom to blame past that, since every node works on one, and the overflow may come stages later on another node.

| option | verdict |
| --- | --- |
| Make dead letters of the records that pass the limit. | Not built. Half of a fan-out would stay applied, with thousands of letters. |
| Give up all that the epoch took. | Not built. It blames one innocent update for each node. |
| Carry each record's origin through the shuffles. | Not built. Every record would pay for it. |
| Halve the partitions that may take work, until one is left. | Built, as `SavedWorkLimit`. Within a partition the next update is fixed by the log. |

In the last epoch, whatever the job emits in that partition throws. The usual code for a function that throws then makes the dead letter, and lineage needs nothing new.

On five real nodes that shared four cores, with 4,096 partitions, an update and a timer that each made 4 GB became one dead letter each, beside others that were applied. No node restarted. Reads were stale for 46 s and about 28 s.

**Left.** If a timer, an expiry and a record in event time are due in that one partition together, all that emit become letters. An expiry in a large table is met only once in each pass of the sweeper, so its epoch is aborted each time, and the search never gets that far.

## A partition's peak

A load runs a partition's history from its base, and so needs its peak size again. A node could fill the freed room with other rows, and then not restart.

The owner now counts the largest such excess as rows. The sum would be needless, since a node that is short of room loads one partition at a time. Counting alone could stop input for as long as no base happened to be due, so a partition that has halved gets a base at once, and any that has shrunk gets one when memory is short.

**Left.** A head has one base in a term. If a partition's rows expire after a base and nothing writes to it, its excess counts until its next write.

## A deposed controller that renews leases

The lead was real. A first script did not show it: while three voters send heartbeats to the old controller, the new one has no majority and acknowledges nothing. It takes a voter that changes sides late. `UnawareControllerTest` then read an old row that was not marked stale, after a new owner had saved an update.

| option | verdict |
| --- | --- |
| Put each voter's Raft term in its heartbeat. | Not built. A delayed heartbeat still tells of the past, so the guess about silences would have to stay. |
| Date leases by the replies to Ratis's appends. | Not enough. They come every 175 ms and wait for the followers' disks, so slow disks would end leases. |
| Those replies, and a call for the term alone, ten times a second. | Built, as `LeadConfirmations`. It needs no timeout, and it replaced `ProvenLead`, the signs of life and the check for a known successor. |

It costs 40 small calls a second in a cluster of any size.

## An own read at a node that becomes the owner

Real too. A node without the row's log found no pending update, and passed the read to its connection's thread. If the node became the owner before that thread ran, it answered without the update. It now refuses at once. `OwnReadsTest` holds the connection's thread back to show it.

## `cluster start` on tmpfs

It warned, and went on. Refusing everywhere would break the first lines of the README wherever `/tmp` is in memory, and whoever names `/tmp` or `/dev/shm` expects to lose it. Any other new folder in memory is refused.
