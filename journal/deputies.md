# Deputies

## The problem

The controller exchanged about eleven packets with every node in each interval. In the simulator, at 75 µs a packet, 1,000 **idle** nodes kept its machine 105% busy, and an epoch under load took 3.3 to 4.3 s.
The aim was a commit within 200 ms of the tick, and within 700 ms of a kill.

## Where the time goes

`simulator/simulate scale NODES 4096 NODES`, with the updates of 1x. Each cell has the ms after the tick by which half of the nodes, 90% and the last had ended the phase, in one epoch of one run. The old build ran out of 8.5 GB of heap at 1,000 nodes, so its column is for 300.

| by when | 300 nodes, before | 1,000 nodes, now | what they wait for now |
| --- | --- | --- | --- |
| the tick has arrived | 2, 3, 7 | 4, 6, 10 | 44 packets at the controller, then 45 at a deputy |
| the report has reached the controller | 18, 29, 32 | 28, 38, 41 | each node's own 31 parcels, which leave first, and those that it relays early |
| the opening has arrived | 36, 37, 58 | 50, 54, 58 | two hops with 20 kB |
| the first round's output has left | 45, 59, 71 | 57, 62, 69 | 1 ms of work, and 31 parcels |
| the last round's blocks have arrived | 73, 76, 80 | 71, 76, 83 | the slowest of 31 senders, then of 31 relays |
| the followers have stored the lineage | 78, 82, 109 | 77, 81, 88 | six followers' disks |
| *prepared* has reached the controller | 93, 104, 111 | 86, 91, 93 | the row's last member |
| the commit has arrived | 126, 135, 137 | 99, 101, 103 | the control log, and two hops |
| the confirmation has reached the controller | 172, 182, 185 | 112, 115, 118 | two hops |
| **tick to commit,** four epochs | 104 to 128 | **89 to 94** | |
| time spent on packets: median machine, controller | 22%, 83% | 21%, 47% | |

**The least time is about 50 ms.** A node sends and takes 136 messages of the grid and of lineage, each with TCP's acknowledgement, which is 41 ms. Ten hops, two rounds, a sync and the control log add 9.
So a node is busy with packets for about half of the epoch, and waits at barriers for the rest. The busiest machines after the controller spend 27% of their time on packets, mostly in a turn as deputy, which likely makes them last. With 20 streams an epoch takes 67 to 69 ms.

| ms from a fault at an opening to the next commit, 1,000 nodes | another node | a deputy |
| --- | --- | --- |
| a pause of 300 ms, with 1,000 and with 20 streams | 491, 475 | 492, 510 |
| a death, likewise | 137, 114 | 140, 125 |

A death just after a commit costs 249 ms, which is the beat. The controller's death took 226 ms, with 20 streams. These are single runs. A paused node's links wake after a random time, as TCP's do.

Once we cut the controller of 500 nodes off for 450 ms, so that all members were overdue. Nobody was fenced. Epochs took about 73 ms for 3 s, while a hundred members were bypassed, and 52 after that. No test covers that limit.

## The design

The layer has the contract of a link: one takeover's messages arrive once and in order. So no rule of the protocol changed. A lease still follows the decisions before it (R16), and needs no version of its own.

| question | chosen | the others |
| --- | --- | --- |
| One deputy or two? | Two, and the first copy counts. | One, with a timeout: a paused deputy would hold back 45 confirmations, so no epoch would spread. |
| Who notices that both have failed? | Only the controller, after one and a half heartbeat gaps. It bypasses them for 3 s, for 100 members at most. | Each member: a pause of the controller would have all turn to it at once. Not built. |
| Fixed deputies? | They take turns with each tick, and come from different failure domains. | Fixed ones would send half as many packets again as the others, all the time. |
| When does a bundle leave? | Once the row has answered, or after 10 ms. | A fixed wait delays the last answer, which is the only one that matters. Not built. |
| How many rows? | The root of half the members. | The root, less one: at 90 nodes the controller sent 226 packets an epoch in place of 201, and no member fewer. |
| Voters | Their heartbeats and those leases go alone. | Through deputies, a voter sent 154 packets in an interval, against a limit of 150. |
| Small clusters | Plain messages. The first numbered one follows them on the same link. | The single relay of [the tick and the opening](relayed-orders.md) is deleted. |

| nodes, with 1,024 partitions and updates | ms to commit without deputies | with them |
| --- | --- | --- |
| 30 | 33 to 44 | 33 to 38 |
| 48 | 43 to 47 | 34 to 41 |
| 68 | 61 to 65 | 34 to 43 |
| 90 | 56 to 59 | 38 to 54 |

So they start above 48 nodes. Without updates they add 11 to 17 packets an epoch to a member's 80 to 100.

**The controller's own work** is not charged in the simulator, so we profiled it. After each message it looked at every member twice, which was three quarters of its time. It had 3.9% of the samples of all 1,000 nodes, and now has 1.2%, in a run with more streams.

## Relays before the opening

A reader names the attempts that it offers in the parcels that go with its report. A relay guesses that its readers are those of the last epoch, and passes their blocks on once all have offered. Owners keep what the manifest admits, and the relay sends only the rest after the opening.
The plan was for every node to mark every tick. That would have cost an idle cluster of 90 nodes 34 packets a node and tick. A guess costs none.

**It gains nothing in the simulator:** 65 to 69 ms without it and 67 to 69 with it, for 1,000 nodes and 20 streams. The first round starts sooner, but the reports queue behind the same packets.
It is for real hosts, where [that hop took 11 ms, and 40 to 50 under overload](where-the-time-goes.md). Its gain there has not been measured by itself.

## Checks

Half of the seeds draw a limit below their number of nodes, so deputies also start and end within a run. `DeputiesUnderLoadTest` runs nine real nodes with deputies.
Each unsafe form has a script, and a mutant that was seen to fail there.

| script | mutants |
| --- | --- |
| `OvertakingLeaseTest` | `let-a-lease-overtake` |
| `DeputiesTest` | `trust-one-deputy`, `take-both-deputies-copies`, `never-bypass-the-deputies`, `forget-entrusted-letters`, `take-a-letter-to-an-earlier-lead` |
| `GrowingPastDeputiesTest` | `mail-overtakes-a-plain-order`, `mail-overtakes-a-plain-answer` |
| `EarlyRelayTest` | `take-an-early-relay-for-all`, `fold-an-unadmitted-early-block` |

Both mutants of the relay survived a random workload, and needed scripts of their own. Two others survived once voters' leases went alone, since their scripts had picked a voter.

We also ran 141 older scripts with `-DscriptDeputiesAbove=3`. One lost its precondition. In `FencingTest.whileAllHaveTooMuchWorkOneThatCollectsGarbageIsNotFenced` the paused node was fenced, which six other seeds did not repeat. We did not find out why.

On 68 busy two-core servers, one run each, the median epoch took 725 ms with deputies and 825 without. The build before deputies and early relays took 754. So no gain is shown there, and that fleet [missed its target](where-the-time-goes.md) either way.

## Packets a second: missed

With the quicker [beat](the-beat.md), a node among 90 sends 465 packets a second, where the last release allowed 300. With exact batches it sends 263, and `ScaleTest` holds that to the old limit.
Four epochs a second leave 75 packets for each. The grid's two rounds take 34 messages and lineage 12, which with their acknowledgements is 92 before any control message.

| way to 75 | packets, by arithmetic | why not |
| --- | --- | --- |
| A grid of three dimensions | 91 | It adds a barrier to each round, and a third copy of each small block. |
| Nine relays for all, in turn | 71 | Each would carry ten nodes' bytes. And they could not take turns in the first round, whose blocks leave before the tick. |
| Delay TCP's acknowledgements | 89 at best | Measured on loopback: Linux already sends only 0.5 to 0.75 for each message, where the simulator counts 1. Asking it to wait at each tick gave 0.4 to 0.65. We left the simulator as strict as it was. |

Under the updates of 1x, the same node sends 2,200 packets a second, so the grid is under a fifth of them.

## What to do next

- Time early relays against none on real servers.
- Every node still follows every stream's offset. With 1,000 busy streams that is 20 kB in each opening, and 127 kB in each commit's record.
- `Balancer.moves` and the detector's sorts in each poll are what is left of the controller's own time.
