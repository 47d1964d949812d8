# Standbys

Without them, a dead node's keys cannot be read for seconds, and a failover takes as long as its state takes to load. [The first try](cold-heirs.md) at a hot heir read
its lineage back from disk, and gained under a second beside a fixed cost of two. This one folds from the messages, and answers reads too.

## What they cost and gain

Seven nodes on eight cores, 4,096 partitions, and a machine whose other cores and disk were very busy. Every answer was checked, none was wrong, and no request failed.
Each pair ran back to back unless marked. Figures are with standbys, and then without.

| | load | longest time without an epoch | read p99 of the worst second, all keys | cores | resident, largest node |
| --- | --- | --- | --- | --- | --- |
| a node is killed | 0.1x, 4 million rows | 1.6 s, 3.5 s | 45 ms, 2,047 ms | 4.4, 4.5 | 1.9 GB, 1.6 GB |
| the same again | 0.1x, 4 million rows | 1.4 s, 4.3 s | 53 ms, 2,605 ms | 5.2, 4.7 | 1.9 GB, 1.6 GB |
| a node is killed; ten minutes apart | 0.25x, 11 million rows | 3.3 s, 7.4 s | 88 ms, 4,653 ms | 6.2, 5.7 | 4.6 GB, 4.2 GB |
| a node stops for 100 ms in every second, until it is passed over | 0.1x | 1.7 s, 4.2 s | 23 ms, 2,424 ms | 4.9, 4.3 | 1.8 GB, 1.7 GB |

- After the kills at 0.1x, read p99 was under 10 ms again within 5 to 7 s with standbys. Update p99 stayed over 20 ms for about as long as the repair, 10 to 13 s.
- While that node stuttered, read p99 was 3 to 7 ms with standbys and 24 to 36 without.
- With standbys, the dead node's keys are read as fast as any others. What is left of the worst second is the survivors' busy cores.
- The run at 0.25x with standbys had late epochs before the kill, and the one without did not. The host's load differed too.
- Through a gateway, with one of five nodes paused or killed, the slowest HTTP or Redis read took 34 to 43 ms, and 445 to 1,389 without. Once epochs have
  lapsed, a plain Redis read is refused as stale either way.

**At 1x on five nodes, alone on the machine, standbys cost 1.4 to 1.75 of eight cores and 75 ms of each epoch. The load held without them, and missed twice with them.**
Workers took 0.8 to 1.0 of that, which is 400 to 500 ns an event, and the protocol thread 0.15. The largest node grew from 2.4 to 3.2 GB. So they take about a fifth off the highest load.

## The default: on

No tuning of the cold path gives reads during a failure, or a failover that does not grow with the state. A fifth more processor can be bought. On a fleet at Tidewater's load
per machine, workers used a hundredth of a core, so there a standby costs little but memory, and it gives that back when rows need it.

Turn them off where a few machines run at their limit and seconds without some keys are acceptable. Dropping them by themselves when epochs are late was considered. It
would remove them at just the load at which a cold failover hurts most.

## Choices

| question | chosen | why |
| --- | --- | --- |
| Who is the standby? | The first heir | It needs no record in the control log and nothing in a heartbeat, and every node can work it out. A field for it would have been replayed differently from old snapshots. |
| When does it fold? | As the lineage arrives | Folding at the commit would need no aborts. In one run at 0.25x that took turns every three epochs, it shortened the median epoch from 210 to 204 ms, and the mean from 230 to 214, since the nodes share cores. But reads would wait longer. Over that run a quarter of the standbys' reads waited, and an eighth for over 50 ms. |
| May it answer from the epoch before, while it folds? | No | That was built, and is right for a session with a token. A Redis pool has none, and could go back an epoch. |
| Who files its request ids? | The next fold, on a worker | Ids cannot be taken back, so they wait for the commit, and the protocol thread need not touch them. |
| A read that must show its account's updates | The standby looks in its copy of the log | Every acknowledged update is there. It refuses without a lease. |
| A new request, or the one for hot rows? | A new one | A node with no standby would have borrowed the row from the owner that is late. |
| When is an owner late? | It has answered nothing that was sent later | A read that waits for an epoch would otherwise use up the budget, and make every owner look late. At 0.25x with no fault, 0.1% of reads were hedged. |

## What went wrong

- **Level is not enough.** A standby folds epoch 8, which is aborted, and 9 commits without touching its partition. Its head is then right, but until a worker has taken 8 back,
  a read at 9 shows it. Reading the code found this. 800 seeds did not, since their retries touch every partition, so `StandbyTest` has it as a script.
- **First heirs were uneven.** Heirs were chosen in pairs, so five nodes stood by in the ratio 1:1:3:3:2. They are now counted for each owner, and the balancer swaps heirs that are out of line.
- A hot row's read went to the standby of the partition that names its borrower. The pair at 0.25x was measured with that fault.
- Repair sized its pace by the node's memory, which standbys had doubled.

Four mutants break the new rules, and each is caught within the first 25 seeds.

## Known limits

- A standby sweeps expired rows and old versions only in epochs that touch its partition, so an idle one can hold more than its owner.
- Standbys that fall behind by `backlog-size` of lineage catch up from disk, and only once epochs are on time. An import of 11 million rows queued 12 MB at most.
- A node that is passed over drops its rows, and loads them again when it returns.
- A Redis read of a new epoch waits until every owner has that epoch. If one goes silent between its prepare and the commit, all Redis reads wait, for up to two intervals. [That cannot be avoided](gateway.md#a-silent-owner-and-redis-reads).
  Serving the epoch before meanwhile is not safe: another gateway may have heard from that owner.

## Pacing

A standby is built only while epochs are on time, one at a time, and each load is followed by a rest three times as long as it kept a worker.

Checkpoints and repairs now share one pace, with seven constants in place of nine. A repair's pace used to fall as it went on, so it was fastest just after the failure.
It now keeps the one pace that ends it in 60 s, and waits for the end of an epoch as other checkpoints do. At the sizes above the floor of an eighth decides, and three copies
existed again after 8 to 31 s. The new pace for large repairs has not been timed.

## One partition on several cores

A checkpoint has each key once, so its chunks load side by side, and take turns only for the allocator and the index. Medians of five, for the engine alone on a busy machine:

| one partition, ms | before | 1 thread | 2 | 4 |
| --- | --- | --- | --- | --- |
| 478 MB of 4 KB rows | 413 | 392 | 239 | 154 |
| 276 MB of 130-byte rows | 740 | 658 | 631 | 739 |

Narrow rows gain nothing, since the index is most of their cost. With batches of 256 rows in place of 2,048, two threads were a sixth slower than one.

With real nodes, after a kill, a checkpoint of 497 MB loaded in 952 ms on one worker and in 494 ms on four, and its keys were served after 1.2 and 0.8 s. An earlier pair on
cores that other work had filled showed no gain, at 1,371 and 1,658 ms. With a standby they were served after 0.4 s, on those same cores.

Lineage still replays on one core a partition. A digest depends on the order of the records, and released lineage must give the same digests, so it cannot be split by key.

## The finer rules in 0.9.0

- While a node is short of processor time, its standbys keep only their newest epoch. A read of several keys that needs an earlier epoch from one of them starts again at the newer epoch. Standbys still keep an epoch that a snapshot has pinned, and all readable epochs if you have raised `readable-epochs`.
- Standbys never take room from data. A node drops them at a memory pressure of 0.9, and rebuilds them below 0.8 if they fit. Both figures leave out the rows that the node could still move to disk, so a node moves rows before it drops a standby.
- A client asks the standby if the owner has not answered for 10 ms, or for four times the client's median latency if that is more. That applies to one read in twenty at most, or to all reads of an owner that stays late.
- For moving rows to disk, a standby's rows count as eight times as old. From a pressure of 0.95 on, an epoch spills each row once it has used it.
