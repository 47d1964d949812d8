# What a change of owners costs

## The problem

Every failover, fence and move raises the routing version. In 0.9.0 that voided all routed input and reset the sizer. [The table of the biggest night](where-the-time-goes.md#what-stands-in-the-way) blamed the voided input for much of a failover's cost, and we set out to keep that input.
The target was that a death among seven nodes, on 14 cores at 1.5x to 2x, costs under 0.5 s' worth of stale reads, and that moves are nearly free.

**That guess was mostly wrong.** Routing an event takes 50 to 65 ns, and running it about 500. Taking an aborted epoch back, and the sizes of the epochs after it, cost far more than routing again.

## Where the time went

Seven nodes shared ten cores at 1.25x, and one was killed 70 ms after a tick, while an epoch was open. The build was `4ed97a610`, and a profiler ran. A usual epoch took 140 ms.

| ms from the kill | step | why it takes that long |
| --- | --- | --- |
| 128 | The controller ticks. | The kernel frees the dead process's memory before it closes the sockets. The record takes 35 ms. |
| 234, 352 | The median node, and the last, has followed the record. | The code is cold, and shares its cores with the undoing and with the compilers. |
| 501 | All have reported. | Routing took 180 ms of processor time in all nodes together, beside the other work. It usually takes 44. |
| 691 | The last owner has its input, and has undone the aborted epoch. | **Undoing took about 700 ms of processor time,** twice what the epoch had taken. |
| 925 | The first epoch commits. | **It held a quarter of a share,** 250 ms of input, and so made no read fresh. |
| 1,305 | The second commits, with the backlog. | |

Reads were stale for 0.98 s. In a run whose node died between two epochs they were stale for 0.14 s, and the nodes reported 1 ms after the tick reached them: their workers had routed everything again while the protocol threads followed the record.

The traces of 68 two-core servers at 1x showed the sizer's part. An epoch there takes about 450 ms whatever it holds, and 50 ms more for each million events. After a fence, the first epoch took 0.25 s of input.
**The next five took 0.96 s of input each, and 530 to 1,340 ms,** because the sizer scaled the best recent epoch down to one interval, as if all its time followed its size. One epoch could have taken the whole backlog. Each round of moves started that limit again.
Routing again cost each of those servers about 2 ms.

## The changes

### An aborted epoch is taken back in place

Each changed row used to get a new slot for its old version, one cache miss after another. The first abort also touched that much new memory. Now the rows are fetched in batches, and the saved bytes are copied back over them.

[An earlier attempt](death-under-load.md#not-built) stopped at the readers, who take no lock. But the partition's gate counts them, and a partition has none nearly all of the time. The bytes are copied only after a moment without readers, and the links change only after another such moment. Otherwise the old way is used.
`AbortTest` fails if either check is removed.

These are ns an event on one thread, for one node's share of the main job, from `EngineBenchmark` with an abort added. An epoch takes about 500.

| | first abort | the epoch after it | second to fourth abort |
| --- | --- | --- | --- |
| new slots | 2,057 | 1,225 | 751, 647, 582 |
| in place | 795 | 631 | 363, 301, 246 |

Rows of over 512 bytes save only their changed sections, and still get new slots.

### The first epoch takes a whole share

The quarter was meant to leave the cores to the new terms' logs. But the first epoch's time is mostly fixed: it took 797 ms with 0.6 million events, and 846 ms with 1.3 million and the quicker undoing. So the quarter only added a second slow epoch.

### Not merged: two intervals for epochs that are behind

With [this patch](../experiments/change-of-owners), a planned move no longer counts as a disturbance, since it aborts nothing. After a real one, epochs that leave input waiting are sized for two intervals, and not one. Reads are stale at either size.
In the model of `EpochSizerTest`, with a fixed cost of 520 ms, a backlog of two seconds after a second fault is gone in 1.9 s, against 5.9 s. We merged it and took it out again, since no time was left to try it alone on a fleet. **So a move still resets the sizer.**

We also weighed a floor of twice the load that was last carried. A cluster whose epochs never end within an interval never learns that load, and at the start of an overload it would learn the overload.

### Routed input survives

[The protocol](../docs/contributing/protocol.md#input-through-a-change-of-owners) has the design. These were the choices:

| option | so |
| --- | --- |
| The reader keeps its blocks, divides them anew and sends all again | It needs no new message, but saves only the decoding. On a fleet the sending costs more. |
| The reader runs the job's first steps again, and sends only what has moved | It needs no memory. But a step that is not deterministic could then send one event to two partitions. |
| Each amendment builds on the last | An owner that skips a routing version could not apply it. |
| An owner drops what it likes, and asks for what it lacks | The reader may have given the attempt up by then, and the epoch would hang. |
| **Owners keep large blocks until the reader says otherwise, and each amendment is relative to the first sending** | No version matters but the first and the present one. |

Small blocks go through relays, whose places change with the owners, so they are sent again whole.
The first version sent a relay's own large block in a message of its own. That changed the number of messages without any fault, and two scripted tests failed that also fail on two or three of four other seeds without it. The block now shares the parcel's message, as before.

The first version also divided the blocks on the protocol thread. A count with only the quick compiler showed 7 to 19 ms of processor time there at a node's first change, and mostly 1 to 9 ms later, for up to four attempts. A run of a block holds only a few events, so cold code that moves runs is hardly quicker than hot code that routes events.
Updates waited for that thread, so workers do the dividing now. **What this change saves is mostly the bytes on the network,** which matter on a fleet and not on one machine.

It costs each node up to half of `epoch-size` of heap, for its copies. `SurvivingInputTest` holds what is sent again after a death among nine to under a third. Five mutants break the rule in five ways, and each is caught.

## What it gained

    experiments/change-of-owners/run 0-13 14-25 1.75 --viewers 4000000 --videos 500000

Seven nodes had 14 cores of a virtual machine that ran nothing else. One died while an epoch was open, and 20 s later another handed its partitions over. The builds ran in turn, and no answer was wrong. The second build has the three merged changes, which were not timed one by one.

| | before | after |
| --- | --- | --- |
| stale reads after the death, s | 1.06, 0.70, 0.99 | 0.57, 0.63, 0.64 |
| from the kill to the first commit, ms | 895, 959, 954 | 846, 947, 950 |
| routing until then, ms of processor time | 274, 335, 256 | 208, 224, 128 |
| an epoch before the moves, ms | 140, 157, 141 | 137, 137, 129 |
| an epoch during the moves, ms | 208, 294, 215 | 176, 210, 242 |
| routing that the moves add, ms a second | 38, 33, 33 | 5, 4, 18 |
| stale reads during the moves, s | 0, 0.64, 0.14 | 0, 0, 0.35 |
| update p99 of the whole run, ms | 139, 148, 146 | **162, 163, 192** |

That build still divided blocks on the protocol thread, whose time is not in the rows on routing.
**Updates paused for 15 to 45 ms longer.** The cause is that dividing, or the larger first epoch, which shares the cores with the logs that are starting. `UpdatesAfterADeathTest` shows that updates never wait for that epoch, but the simulator has no shared cores.

At 2x, with the dividing on the workers and the two intervals, a death cost 1.55, 0.80 and 0.60 s. The host withheld much processor time in the first run. **So the target of 0.5 s is missed at both loads, for a death during an open epoch.**
Moves are not nearly free either: they make epochs about half as long again, and some runs had stale reads. No fleet ran these changes with a slowed and a killed server at 20 million events a second.

## Not merged: a first tick that waits

An epoch makes reads fresh only as of its tick, and only if the lost node's producers had reached other nodes by then. The first tick goes out with the record, 200 ms before the last node can answer it. In one trace, the first epoch lacked about as many events as the dead node's streams had.
So [a patch](../experiments/change-of-owners) holds that tick until every owner has followed the record and those producers have turned up, for half an interval at most. We expected a death to cost 0.25 s.

| in turn | without | with |
| --- | --- | --- |
| simulated kills among seven, seeds 1 to 3: stale reads | 0.20, 0.33, 0.26% | 0.03, 0.22, 0% |
| simulated freezes, likewise | 0.81, 0.66, 0.60% | 0.40, 0.71, 0.77% |
| real processes at 2x: stale reads after a death, s | 1.55, 0.80, 0.60 | 0.63, 0.82, 0.78 |
| from the kill to the first commit, ms | 995, 991, 955 | 1,035, 1,120, 1,137 |
| update p99 of a run of 26 s, ms | 311, 365, 297 | 230, 222, 227 |

**It did not lower stale reads on real processes.** The first commit came later, and that epoch took 630 to 760 ms, which leaves it little time to be fresh in. But updates paused for about 100 ms less in all three pairs, so it is worth another look for their sake.

## Overload

A cluster that is offered more must not commit less. Five nodes on six cores were given 1.35x, with no stale read, and then 1.65 times as many events, reads and updates for 60 s. That is about one and a half times what six cores hold, judged by the 2x that eight hold.
For the first 40 s they committed 4.4 million events a second, against 2.7 million before, and the cores were full. Reads were stale from the 20th second. So no collapse showed, and we changed nothing.

**The last 20 s of that run are void.** The load generator stopped sending requests, and two of the nodes' six cores were idle. We suspect its heap of 4 GB, and did not check. This was one run, and its answers were not checked.

## What stands in the way

1. **The first epoch takes 700 to 800 ms.** In the second after a death, the compilers took 2.1 to 2.8 of ten cores, against 0.4 before, and one core was idle.
2. **The repair keeps epochs twice as slow for six seconds.** The threads that read history took 1.0 to 1.6 of those ten cores, probably because a partition's lineage is one small chunk for each epoch.
3. **A round of moves costs a fleet its planning and one more record,** 140 to 280 ms on 68 small servers. Moves that were planned while the epoch runs could share its commit's record. That was not built.
4. **A moved partition's next checkpoint is still a base,** and a new term still abandons a checkpoint. Writing checkpoints took under 0.2 cores after the death, so we left that alone.
