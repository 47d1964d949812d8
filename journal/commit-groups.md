# What a commit group costs, and how long it should be

## The problem

With [flat updates](flat-updates.md), a node logs a commit group of 160 updates in 0.2 ms. The group's fixed part still took about 1 ms of each node: eight packets between nodes, 21 to clients, ten wake-ups and 1.7 syncs.
All of that code is cold when it runs. The length of a group was chosen by a guess from the rate of updates, whether or not the node had time to spare.

## What was done

Five nodes on eight cores took 100,000 updates a second beside the events and reads of 0.75x. Settings were switched in turn on a running cluster, three windows of 4 s each. The host was shared, so differences under 0.1 cores mean little, and the counts are the better evidence.

| change | count | cores |
| --- | --- | --- |
| **The gate hands its records to the journal together.** The first record used to wake the journal's thread, which took the core and synced that record alone. Owners are also due by the wall clock, and not by their last arrival. | 1.7 syncs a group became 1.2; the journal's wake-ups fell from 6,000 a second to 4,000 | journal 0.25 to 0.17, on two clusters |
| **One answer for each caller and group.** A node that is short of time counts a group's copies when its last peer has answered. | 186 deliveries a second became 140, and 3,000 packets went | about 0.05; the p99 did not rise |
| **Groups of 8 ms while the node is short of time,** and else of 4 or 2. `Gathering` decides, and `CommitGroupPace` is deleted. | a quarter fewer groups than at 6 ms | 0.05 of the protocol and journal threads; 9 ms against 6 had saved 0.15 |
| **Clients hold updates for 3 ms,** and not 2. | | about 0.1, by interpolation from the next table |

| groups | client's hold | packets a second | clients, protocol and journal, cores | in the node: median, p99 | p99 at the client |
| --- | --- | --- | --- | --- | --- |
| 4 ms | 2 ms | 180,000 | 3.11 | 4.7, 16.9 ms | 26 ms |
| 6 | 2 | 166,000 | 2.62 | 6.1, 18.1 | 29 |
| 8 | 2 | 162,000 | 2.60 | 7.5, 18.9 | 26 |
| 8 | 8 | 131,000 | 2.33 | 7.4, 18.5 | 28 |

## Where the tail comes from

The p99 hardly follows the length of a group. Nor is it the disk: a write with its sync took 0.6 ms at the median and 3 ms at the p99. It is stalls of the protocol thread, since an update needs three such threads at five moments.

| stall | what was done |
| --- | --- |
| The check of sums after each epoch, and the cut | Gone. |
| The verdicts of a whole epoch in one task | They are answered 128 at a time. |
| Each heartbeat took a lock that workers of the idle class also held. | It takes none. |
| The commit: 4.5 ms of processor time, which lasts 8 to 17 ms beside the client loop, on all nodes at once | It is a dozen passes of under 1 ms each. It was the largest cause left. With some passes put off, it lasts about 5 ms. |
| The JVM's lock on its compile queue, which the lowered compiler and the workers share | A wrong guess. On crowded cores the protocol thread waited there for 23% of a wall-clock profile, but on a warm cluster at 1x for 0.2%. A compiler of normal priority made no clear difference. |

**The median at 0.5x misses its target of 4 ms.** It was 7.1 ms in one run, where five cores were busy, so the nodes gathered for much of the time.

## Packets in a fleet

The simulator counts what servers send for an update, at 50,000 updates a second, with TCP's acknowledgements and one packet for the answer.

| nodes | before | after | with `heir-spread` 6 | with 4 |
| --- | --- | --- | --- | --- |
| 60 | 4.28 | 3.80 | 2.85 | 2.31 |
| 90 | 4.75 | 4.39 | 3.53 | 2.95 |
| 300 | 6.15 | 6.04 | | |

Among 300 nodes a group has about one update, so nothing can be shared. The default spread stays at 12, because 6 doubles the room that each follower needs for a death.
Nothing on this path grows with the square of the fleet. The question that a doubtful resend put to all members [had gone already](retries.md#resends).

## What was not built

| option | what it would give | why not |
| --- | --- | --- |
| Clients that send once a group, just before it begins | 0.2 cores, by the last row of the second table | A packet that is late by a millisecond waits a whole group, and one in ten or twenty would be. Sending twice a group makes that safe, but then by arithmetic gives the same packets and mean wait as a plain hold of 4 ms. |
| Two log peers on five nodes | About 0.1 cores, by the profile; an earlier trial found no more | A death would give two nodes half a node's load each. |
| Answers that ride on the next group's appends | Half the packets between nodes | It adds a group to each update. A group that is twice as long costs the same wait, and halves the syncs too. |
| A chain from the owner through both followers | Three packets for four | The syncs would follow one another, and one-way traffic brings bare acknowledgements. |
| Appends written by hand, without the codec | 0.03 cores | Too little for a second copy of a form. |
