# One append a round

## The problem

An owner sent an append for each trio: 18 messages a round on five nodes, to four peers. An heir synced about one and a half times a round. In a fleet nothing was shared at all: rounds began only when two updates
reached the protocol thread in the same wake-up, so among 90 nodes at 1x every update had its own two appends, two answers and three syncs. The targets were 0.55 cores for the protocol and journal threads of five nodes, and 3.5 packets for an update among 90.

## What was done

- **One record for each peer.** An entry is encoded once, and its bytes are copied to the three nodes' records. The journal's format is the same.
- **The journal waits for the owners that are due.** An append says when the next should follow. The gate opens as soon as all that are due have come, or after a quarter of a round.
  Before, it waited a tenth of a round whenever another owner had sent lately, which in a fleet was nearly always and gained nearly nothing.
- **Rounds follow the rate.** An owner gathers whole rounds while it expects two updates in each, and the cluster 60. Only updates that overlap count, so a lone caller never waits.

| | before | after |
| --- | --- | --- |
| **Five nodes on five cores, 50,000 updates a second and little else, two runs each** | | |
| protocol threads, cores | 0.89, 0.90 | 0.91, 0.88 |
| their wake-ups a second | 5,900, 6,300 | 5,200, 5,700 |
| journal threads, cores | 0.26, 0.24 | 0.23, 0.22 |
| their wake-ups a second | 4,600, 4,700 | 3,800, 3,900 |
| **90 simulated nodes at 1x:** packets for an update | 5.98 | 4.75 |
| **28 two-core servers with 555 updates a second each,** as 90 have at 1x; one run each | | |
| packets for an update | 5.2 | 4.7 |
| update p50, ms | 6.9 | 12.7 |
| update p99 of the median second, ms | 39 | 35 |
| the same beside reads and events: p99, and cores busy on the median server | 35, 1.14 | 30, 1.02 |
| viral, with 13,500 updates a second for one owner: p50, p99 of the median second | 17, 68 | 19, 60 |

On five nodes only the first two changes act, and their gain is the journal's 0.03 cores, which is the gate's. **Fewer messages saved nothing that could be measured**: the 18 already shared four writes.
In the fleet the gain is the third change's. It is small, it costs 4 to 6 ms of the median, and the hosts changed by as much between runs. It was kept since the limit is on the p99, and a saturated server sends an eighth fewer packets.

**Both targets are missed.**

## Where an update's packets go

Counted by `ss` on the 28 servers, and the simulator agrees:

| | packets |
| --- | --- |
| appends and their answers; 3.3 updates a round reach five of twelve heirs | 3.0 |
| bare TCP acknowledgements between nodes | 0.7 |
| the answer to the client | 1.0 |

We had thought that the simulator overcounted the second row, since small segments never add up to a full one. But Linux also acknowledges at once when two pushed segments are read with no write between, and a peer's append and its answer often are. No socket option turns that off.

## Where the tail comes from

Each step of an update was timed on five nodes with six cores, at 0.25x:

| ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| a round starts late by | 0.2 | 1.4 | 8.9 |
| the gate | 0.2 | 1.6 | 4.2 |
| write and sync | 0.6 | 1.1 | 3.2 |
| from the sync to the protocol thread | 0.1 | 0.6 | 5.3 |
| from an append to a peer's answer | 2.0 | 5.3 | 18.5 |

So the tail is not the disk. The protocol threads waited for a core for longer than they ran, and `perf sched` showed whom they waited behind: mostly each other, while other cores ran workers or nothing.
A message on loopback wakes its receiver on the sender's core, and all five handle a commit, 2 to 3 ms each, at the same moment. A node with a machine of its own waited over 3 ms five times in 8 s.

One running cluster then changed its threads' scheduling every four seconds. These are the medians of the one-second p99s of updates, in ms:

| | six cores, 0.25x | eight crowded cores, 0.4x |
| --- | --- | --- |
| as it is | 29 | 36 |
| each protocol thread on cores of its own | 26 | |
| and its journal thread | 25 | 40 |
| and its client loop | 25 | 29 |
| slices of 0.3 ms for the protocol and journal threads | 31 | |
| compilers, collectors and bulk threads in the batch class | 29 | |

The quartiles of each figure are 10 ms or more apart, so none of this was kept. Pinning may be worth a trial on a quiet machine, but it helps only nodes that share one.

## What was not built

| option | what it would give | why not |
| --- | --- | --- |
| Two fixed followers for each owner's log | By arithmetic about 2.5 packets among 90 at 1x, and nothing at 0.3x, where a round holds one update. On five nodes, half the rounds' packets. | It is the only way to 3.5. But a standby would no longer have the log, so it could not answer an account's reads of its own updates. Each partition would depend on five machines and not three, and each death would start new terms for two more owners. |
| Wide standbys, and a narrow choice of second heirs | By arithmetic 4.1 | A dead second heir's repairs would fall on two owners, and every swap would undo the layout. |
| A client that holds its updates until the last are answered | A third of the packets from clients | It adds the time of a sync to every update, and a late round would delay the next. |
| Avoiding the inode's write in each sync, a tenth of the journal thread | | It comes from a file system without a journal, which writes the changed time. The file is not growing then. |
