# Nodes that are slow, and disks that are slow or full

[one-detector.md](one-detector.md) has replaced these rules.

## The problem

Every update waits for all three of its trio, and every epoch for all owners, heirs and readers. So one unwell node holds up everything.
The independent check and the `slow-node` scenario showed four ways in which that went on:

| fault | what happened |
| --- | --- |
| a crawling disk | Expelled after 4 s, readmitted while still slow, and given its seats back: three outages in 35 s. |
| a full disk | The same, every 3.5 s. |
| a disk at 25 operations a second | Each sync took under an interval, so it was never set aside. |
| a node at a tenth of its speed | It lost its partitions, but stayed an heir and took input. Lag stayed at 3 to 9 s. |

## Options

| option | why not |
| --- | --- |
| Let a node join only once its disk passes a test | Only a member learns which of its pieces are obsolete, so a disk that its own data had filled would never pass. It may also hold history that another node needs. |
| Judge disks by the journal's latency | That includes the wait for the protocol thread, so a flooded node would look like a slow disk. An idle disk has no figure at all. |
| Judge them by the latency of lineage | It grows with a hot partition's bytes, and the verdict would follow that partition from node to node. |
| Keep the node as a member with no seats and no input, and judge all disks by the same trial write | Chosen. The [rules](../docs/runbook.md#fenced-nodes) are in the manual. |

Only the last was built. A member without seats writes nothing, so it costs no outage while it waits. That a node is sidelined is in the control state,
because members must know it to refuse input, and a new controller must not hand the seats straight back. That made the state's format 2.

## What real processes showed

Five nodes at 0.12 of Tidewater with 500,000 viewers, one of them running for 5 ms in every 50. They shared eight cores with the load and with
unrelated work, at a load average of 40 to 80, so these single runs show behaviour rather than speed.

- **The first rule never fired.** It wanted a first round of over half an interval. Epochs took up to 0.85 s and lag reached 2.3 s, but the slow node's
  time was spread over its report, two rounds and its lineage. Its report and first round together were 240 to 550 ms, against under 75 for the others,
  so the rule now uses that sum, in epochs that are late. It then fired after 2.3 s.
- **Moving seats first and partitions as they warmed up** interrupted the barrier three times, and no epoch committed for 6.3 s. Epochs were on time from 12 s after the start.
  Now all moves in one step, once the warm-ups are done or `stall-after` has passed. The same run then aborted one epoch, and was on time after 7.2 s.

A simulated node had passed with the first rule, since its workers were slowed six hundredfold.

## A hot key is not a slow node

Workers yield to reads, so the owner of a viral key is late with an ordinary number of records. Sidelining it would pass the key, and the verdict, to its heir.
Reads are not counted in reports, but such a key draws updates too, and those now excuse time as records do. A key that is only read is not excused: the cap on
sidelined nodes bounds the harm.

## The balancer

- **It chased heat.** With 30% of records on a key that changed every 3 s, five simulated nodes with 100 partitions raised the generation 80 times in
  three minutes at a smoothing of 0.05 an epoch, 16 times at 0.02, and never at 0.01. Heat that lasts still has partitions moved away.
- **It does honour weights.** A node of weight 64 beside eight of weight 1 got all 18 partitions, where 16 were expected. But each small node's share was
  a quarter of a partition, so one partition would have put it at four times its share, against 1.125 for the large one. The scenario now gives two of them a whole share.

## Three rules that proved too quick

A change in the epoch's timing gave the simulator's scripts other draws, and two of them failed. The tests were left as they were.

| what happened | now |
| --- | --- |
| A slow disk came back after three lucky trial writes. | They must have been quick for two stall limits. |
| With all disks slow, one sync of 10 s passed for a hang. | A hang must also last twelve times as long as most nodes' worst sync. |
| On real nodes, a lasting hot key drew one move a second for half a minute, after the 365 that mattered. Update p99 was near 30 ms meanwhile. | Levelling stops when under a thousandth of the partitions would move. |
