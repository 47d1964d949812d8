# The third checks of 0.9.0

A model that wrote none of the code recorded Java, HTTP and Redis clients on real processes with TLS, and judged the records with [the history check](../experiments/history-check/README.md). It added rules for Kafka and for rows of 4 KB.
Each cluster had 64 partitions, only the quick compiler, and three cores that a full test run was using too. So the load was light, many reads were stale, and no time here measures the product.

## The histories

Five histories had 223,631 records. No answer was wrong, nothing was lost or applied twice, and the cluster was always healthy again within 85 s. The checker caught all 14 falsifications of one record.

| aimed at | commit | nodes | records | what was done |
| --- | --- | --- | --- | --- |
| deputies (`deputies-above = 4`) | `6fa99f037` | 7 | 52,491 | Three pauses of two nodes, one of them with the controller. Eleven cuts or resets of links. The controller was killed beside a paused node, two other nodes were killed, and two disks were emptied. |
| the early fence, with Kafka | `6fa99f037` | 5 | 35,565 | 25 pauses of 280 to 1,430 ms, and five short cut-offs. Twice, two disks were emptied just after a pause. Only one pause was fenced early. Each of 2,940 Kafka records was applied once. |
| the early fence, under a lighter load | `645be5ae1` | 5 | 17,368 | 36 pauses, of which 18 were fenced within 300 ms. Three times, two disks were emptied just after a pause. Only one of those pauses had been fenced early, and all nodes were killed then too. |
| verifying after a start | `6fa99f037` | 5 | 35,581 | Seven restarts of all, with 70,000 rows of 4 KB. Files of over 16 MiB had flipped bits or zeros, or a disk was rolled back. Twice, two other disks were emptied at the first healthy status, and once one disk as soon as epochs committed. |
| planned work, with deputies | `6fa99f037` | 6 | 82,626 | A rolling restart with SIGUSR1. Two disks were lost while such a node was away. Two handovers at SIGTERM, as the controls below. A certificate was renewed beside a paused node. A second secret was added, and the first dropped. |

## The find

**A voter keeps its vote through a handover at SIGTERM.** The manual said that such a node leaves nothing on its disk that is still needed. The leaver's disk and two more voters' disks were emptied within a second of its exit.
The cluster then refused to go on, "because committed records may be lost". That happened in one try on five nodes, and in one on six, where a spare node could have taken the vote. `status` had been unhealthy.

On six nodes, the cluster recovered with every write when the leaver's disk was kept. It also did when the three disks were emptied only once `status` was healthy, which took 7 s.

`645be5ae1` changed [the promise's text](../docs/guarantees.md#p1-saved), and no code. The handover could instead move the vote before it ends.

## Seen, and not followed up

**No node rehearsed.** Five idle nodes on `645be5ae1` had 1,024 partitions, both compilers, six busy cores and 75 GB of free disk. One cluster had a `memory-limit` of 4 GiB, and was watched for 70 s. Another had 8 GiB, and was watched for 35 s.
No scratch folder, further port or log line appeared. [Its journal page](rehearsal.md) implies that a rehearsal asks for idle cores, which would explain this. There was no control on an idle machine. So it is untested that a rehearsal has no visible effect.

## Not tried

- A whole rolling restart with SIGTERM, and a node that returns from SIGUSR1 with an empty disk.
- A fault that surely fell before a node had verified its files, since those were small. A damaged list of chunks, and a file that is cut short.
- Faults aimed at a known deputy. The logs do not name deputies, so the victims were drawn at random, and nothing but the setting shows that deputies were in use.
- Power cuts, heavy load, more than seven nodes, and faults under the shipped JVM options.
