# Repair by copying

## The problem

A repair wrote a new base of each partition to all three nodes, though only one lacked it. That sent each lost byte twice, and wrote it three times.

## Options

| option | so |
| --- | --- |
| The newcomer fetches, as a returning node does, and a new term finds its copy whole | The owner must guess when to give up and write a base. Each new term holds up its partition's updates. Not built. |
| **The owner sends the chunks that the newcomer lacks** | One node chooses between a copy and a base, at the pace that repairs already had. It needs one new decision, `Copied`. |

The owner writes no checkpoint of the partition while it copies, so no chunk of the chain is dropped. Later lineage reaches the newcomer anyway. The decision is void if the term has ended.

The base remains for an owner whose own copy is not whole, for lineage from before an accepted replay, and for a history that is over twice the size of its rows.
A copy does not pay the replay debt, as the base did, and the next standby replays that lineage.

A copy goes at three times a base's pace, within `bulk-rate`, since it is written to one disk and not three.

## What it gained

`bench/wide-rows` counts the loopback bytes from a node's death until three copies are back, one run each. With 100,000 rows of 4 KB in three failure domains, a repair sent 2.2 bytes before and 0.8 after, for each byte of an even share of the copies.
In those domains most nodes hold 0.83 of an even share. The second run had no deltas yet.

A copy includes deltas and lineage, and other checkpoints go on beside it. So after 300 s of load it sent 1.5 bytes for each byte of rows, and just after a restart of all 1.7, when each partition's next checkpoint is a base.
`RepairByCopyTest` holds a repair to 1.1 times what the lost node stored. The scenario `dead-wide-node` was not run, for lack of disk.

With 130,000 rows on five nodes, a repair after a restart of all sent 0.99 bytes for each byte of the lost node's rows, in one run. Owners now ask what a follower lacks before they choose between a copy and a base.

## A wide node dies

`dead-wide-node` was run once at half its size: 1.5 million viewers, nine nodes on eight cores of a crowded machine, and one disk. Ten minutes' events were sent in the first 30 s, to nodes that had just started.
**That run does not show the scenario.** The cluster was still about 25 s behind when the node died, so five of its sixteen partitions had no standby yet, since standbys wait for calm. The run was also ended before its last check.

| | that run | target |
| --- | --- | --- |
| every partition serves again after | 8.6 s, of which loading 257 MB took 6.6, and 4.5 of that was workers' time | 0.8 s |
| update p99 by the second, from the end of the backlog to the end of the repair | 47 to 94 ms; 12 to 47 afterwards | 20 ms |
| three copies after | 31.7 s, beside the backlog | 30 s |

By estimate, the full scenario takes twenty minutes, 16 cores, 50 GB of memory and 50 GB of disk.
