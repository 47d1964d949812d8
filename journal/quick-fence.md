# A fence after 200 ms

## The problem

A pause of under 700 ms is waited out, so the updates of the node's partitions wait as long, and the longer pauses make reads stale. With [witnesses](witnesses.md) and [lookouts](lookouts.md), nothing but the detection stands between a silence and a failover.

## The first try lost

Pulses found a silent node in 165 to 250 ms, and the simulator showed a gain. But among 15 real nodes, bad Redis reads rose from 2.6% to 8.3%, and among seven on three cores from 16% to 49%.
With a fence every 1.5 s, up to 2,471 of 4,096 partitions were short of copies, one node owned twice its share, and epochs took twice as long. The failover was cheap enough. What followed it was not.

An earlier form had raised the limit by four times the median of the nodes' recent delays. The pauses themselves raised that median, so fences came after 340 to 700 ms, which is the worst time. The rule fences by 300 ms or not at all.

## What made a fence cheap

These were found by reading, and were measured only together.

| what followed a fence | now |
| --- | --- |
| The node stayed out for 1 s, doubled up to 32 s if it had been fenced in the last half minute, and for 2 to 4 s more to make up for its pause. So absences overlapped, and each overlap set off repairs. | An early fence costs 125 ms, and doubles only within 4 s of the last. One pause is forgiven when the node wakes. It still counts towards the rule for nodes that keep pausing. |
| Two thirds of its partitions had a new standby built, at a quarter of a core on every node, and dropped at the return. | No such standby is built for 3 s. |
| An heir's first checkpoint is a base, and a base ends the absentee's claim. | Heirs write no checkpoint for 3 s. |
| The returning owner's next checkpoints were bases. | Its rows go on noting changes while it is away, so it goes on with deltas. |
| It searched each partition's history for the cheapest chain, twice, on the protocol thread. | `History.isWhole` is one pass that keeps no chain. |
| It got its places back 512 at a time, 750 ms apart, and lost ownership of those whose rows were not level at that moment. | It reports once it is ready for all, and gets them in one record, at the end of the next epoch. |
| Each change of nodes restarted every Kafka reader of every node. | Partitions are dealt to all nodes, and an absent node's are lent out (`Deal`). A fenced node keeps its connections to the brokers. |

A pause now costs two routing versions. Among 15 real nodes the fence was proposed 165 to 215 ms after the pause began, the next epoch committed 120 to 270 ms later, and the node had its places 150 to 400 ms after it woke.

## When to fence early

| option | so |
| --- | --- |
| Always | A pause of 300 ms would cost a failover and gain nothing. The last release waits out 550 ms, and `FencingTest` holds that. |
| After a silence has made reads stale | Only about one pause in four of `bench/weather pauses` does, by arithmetic, so the first several would be waited out. |
| **For ten minutes after any silence of over `suspect-after`** | Chosen. A calm cluster sends no pulse and cannot raise a false alarm. A large fleet is always on the alert. The price is that the first long pause is as bad as before. |

The rule times its own failovers, and rests for a minute after two in a row that took over 500 ms. `Patience` remains for the silences that it leaves alone, among them all those of a cluster with `balance` off, as in `SlackTest`.
Pulses travel on the links of an epoch, whose threads echo them. The first try had a thread and a connection for them alone.

| other designs | why not |
| --- | --- |
| Replace only the paused follower in the update log | The paused node is also an owner, so epochs would still wait. By arithmetic update p99 would be about 340 ms, and no read would be fresher. |
| The standby finishes the paused owner's part of the epoch | It saves at most the aborted part of one epoch. Two fences in three aborted nothing, since the pause had stopped the tick before the epoch opened. |
| Elect another controller after 200 ms | An election and a takeover take about as long as the rest of a pause. |

## What it gained

Each row is one run, with only the quick compiler, on a machine whose other cores were busy. The time from tick to commit shows how much that machine's speed varied.

Fifteen nodes and the load shared twelve cores, for 45 s. These builds still planned moves while a commit spread, and moved partitions back before a failover's backlog was worked off. **The final build was not measured, and neither was a control on those cores.**

| `bench/weather` | tick to commit, ms | stale | bad Redis | update p99, ms | slowest update, ms | most short of copies |
| --- | --- | --- | --- | --- | --- | --- |
| `pauses`, seed 11; 4 of 30 struck the controller | 65 | **1.1%** | 1.4% | 338 | 803 | 870 |
| `pauses`, seed 12 | 140 | **2.7%** | **5.5%** | 322 | 659 | 861 |
| `kill-10`, seed 11 | 61 | 0 | 0.44% | 43 | 232 | 816 |
| `controller`, seed 12 | 179 | **3.2%** | **11.8%** | 126 | 958 | 838 |

The targets are under 1% stale, 2% bad and 350 ms for `pauses`, and under 0.5% stale for `controller`. Misses are in bold. Without the early fence, earlier runs on eight cores gave 1.3 to 2.6% stale, 2.3 to 2.6% bad and 494 to 618 ms.
So updates gain clearly, and reads may lose where the machine is slow. Run both builds in turn before trusting either. After each kill, update p99 was 10 to 50 ms in most seconds, so the target of 20 ms is still missed.

Five nodes, a broker and the clients shared three cores for the next table. Twelve pauses of 200 to 900 ms struck nodes other than the controller ([the program](../experiments/quick-fence)). Kafka's and the posts' events each counted once.

| input | stale reads: waiting, fencing early | update p99, ms |
| --- | --- | --- |
| Kafka | 9.7%, **4.2%** | 726, 253 |
| HTTP posts | 0.6%, 0 | 629, 190 |
| a named job, with updates alone | 1.8%, 0 | 681, 239 |

Feeds between jobs and Kafka sinks move with a fence too, and were not measured.

## Why Redis reads had got worse

We logged what each slow read had waited for. In `kill-10`, none waited long for a witness or for a standby that was being built.

| wait | cause | now |
| --- | --- | --- |
| 50 to 160 ms for a reveal, two to three seconds after a kill | The controller began to level the survivors. It did so just after a commit, for 77 to 142 ms, and the confirmations of that commit lay unread. | It plans once the commit has spread. |
| 40 to 70 ms after a move | The client has to fetch the map, and the new owner the log's tail. | as before |
| The rest of a controller's pause | Read leases end about 560 ms into it. If it stops between a commit and its spread, all pooled reads wait for the whole pause. | as before |

The figures that had suggested a regression were single runs, and one pause of the controller more or less moves them by a point.
A frozen controller is now fenced by its successor's first record, if the successor has heard nothing of it for 700 ms. In four simulated runs of ten freezes, stale reads fell from 0.34 to 0.29 s a freeze, and the slowest update from 1,090 to 920 ms.
The first form counted the successor's own pauses too, and `FencingTest` caught that.

## Checks

`QuickFenceTest` has both sides of each condition. `PausedOwnerTest` has the deltas, and the race in which an heir's base is recorded together with the return. The mutants are `fence-early-amid-others`, `echo-on-the-protocol-thread`,
`delta-past-an-heirs-base`, `forget-deletions-while-away`, `take-a-gap-for-whole` and `plan-while-a-commit-spreads`. `PausedReaderTest` pauses a reader of Kafka.

## What stands in the way, and what to do next

First measure: three new seeds of `pauses`, each beside `--set suspect-after=701ms`, and then `frozen-controller`, which has not run on real processes.

1. **The controller's own pauses.** In the best run they caused two of the three spells of stale reads, and the first long pause the other.
2. **Shared cores.** A record takes about 14 ms of each protocol thread's processor time. Where epochs took 140 ms, the last nodes had applied it only after 130 ms, and reads of the moved partitions waited for them.
   A standby could answer those reads while the new segment starts, if `LogCopies.epochHolding` looked at both segments.
3. **Kafka.** We guess that the start of a borrowed partition's consumer, and of the owner's at its return, is what makes reads stale. A spare consumer on each node would show that.
4. Planning moves still holds the controller's updates for a tenth of a second.
