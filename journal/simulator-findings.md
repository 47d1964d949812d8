# What the simulator found

The protocol was written first and then run under seeded faults. Each test below was seen to fail without its fix.
Seed numbers are left out, since any change to the code gives a seed another history.

| found by | what went wrong | fix | test |
| --- | --- | --- | --- |
| `Settled`, 5 of the first 200 seeds | Owners repeated their new segments and checkpoints only to a *different* controller. One that took office again in the same incarnation had forgotten them, so recovery or checkpoints stopped for good. | The state counts takeovers, and every role that repeats itself compares that count. | `ScenariosTest`, two cases |
| `Settled`, 3 of 6,000 | A member asked each controller for the state once. If the request came between two terms of office it was dropped. Other members are expelled for their silence and start afresh, but the controller's own node hung, and the cluster with it. | A takeover makes it ask again. | `ScenariosTest` |
| `Settled`, 1 of 4,000 | Lineage from a deposed owner arrived after the checkpoint that covered it, and stayed until the partition was next written. | A piece is checked against the checkpoints when it is stored. | `ScenariosTest` |
| `Settled`, 1 of 6,000 | A checkpoint reached its trio, but power failed before it was recorded. Recovery loaded it, saw no debt, and never wrote another, so the lineage stayed. | A replica whose head is above the recorded checkpoint has debt. | `ScenariosTest` |
| `P6Fresh`, 1 of 20,000 | After an abort, a later and wider resend became the attempt, and the age of the first batch was forgotten. A read lacked an event of 1,012 ms before, and was not marked stale. | An attempt is as old as the oldest waiting batch that holds any of its events. | `BacklogTest` |
| `P7Majority`, 4 of 100,000 | A controller was held up, and cut off meanwhile. It then took the heartbeats in its queue for fresh contact with the majority, and its side took writes for another second. | What is heard just after a hold-up is dated at the hold-up's start. | `ScenariosTest` |
| `Settled`, 3 of 100,000 | Storage found a rotten piece while running and forgot it. The node still counted as a whole copy, so status showed three where there were two, and nothing repaired it. | With each heartbeat a node checks one of its copies against the store's index, and restarts if it is broken. | `ScenariosTest` |
| `Settled`, 3 of 100,000 | A report that came after the grace was thrown away. A member that was always that late never had its input admitted, and kept every read stale. | The barrier waits for a member that it left out last time, and when it has nothing else to do. | `ScenariosTest` |
| `Settled`, 1 of 100,000 | With fewer than three fit nodes the balancer did nothing, so a warm-up never ended and held back its partition's checkpoints. | Warm-ups are ended before that test. | `ScenariosTest` |
| `P6Fresh`, 1 of 4,000 | A batch's age began when the protocol thread got to it, not when it arrived. | It is dated at the front door. | `ScenariosTest` |
| `Settled`, 2 of 8,000 | A draining controller resigned at once. With only draining voters fit to be elected, the office went round for ever and no epoch ran. | It holds the office for the stall limit first. | `ScenariosTest` |
| a profile at 300 nodes | Each shuffle block that arrived made its receiver list all senders again. | It counts first. | none: it costs only time |

No seed has shown a lost, doubled or misordered write.

## Found by review

The seeds had stepped clocks and slow disks, and passed, because no check asked what time a batch had, or how soon a cluster
recovers while a fault lasts. An independent review of the code found these. Each has a case in `ScenariosTest` that fails without its fix.

| what went wrong | fix |
| --- | --- |
| Batch time came from the controller's clock alone, and never goes back. One clock stepped forward expired rows for good. | Reports carry each node's clock, and batch time is their lower median. With reports from no majority, it moves on by 1 ms. |
| No repair ran while any partition was unsettled, so one that was stuck left the others on two copies. | After the stall limit, partitions that are active on three members are repaired anyway. |
| Only a disk that finished nothing counted as stalled. One that took 2 s for each sync held up every epoch, and was never set aside. | A disk also stalls when its journal or lineage syncs have each taken over an interval, for the stall limit on end. |

We expected the rule that spares a cluster when most disks stall to cover the last fix. It did not, because slow disks reach the limit
at different times, and the first is always a minority. Heartbeats now also say whether a disk has lately been late at all, and
those count towards "most". In one scripted minute with all five disks at about 750 ms a task, and one task in 64 eight times slower:

| rule | expulsions |
| --- | --- |
| only disks that finish nothing | 7 |
| slow disks too | 18 |
| slow disks too, unless most are late | 7 |

Those seven were [a fault too](review-of-changed-tests.md). With trial writes counted there are none, in five minutes.

## What the mutants taught about the simulator

The first simulator passed thousands of seeds at once, which said little. Three mutants showed where it was weak.

- **A skipped fence survived 3,000 seeds.** The first guess was that partitions too rarely moved between live nodes
  while news was late. Drains, random retransmission delays and faults aimed at decisions were added, and it still
  survived. The real cause is that the protocol fences twice: an heir's answer carries its generation, and the old owner
  holds that answer back until it has learned that it was replaced. The mutant now removes both guards.
- **An ignored lease took 241 seeds, and a lease without a majority 2,431.** `P7Majority` looked only at answers, and a
  node that is cut off from its heirs too never answers. It now also looks at what the node logs.

The simulator was wrong four times itself. Twice `P7Majority` missed a link that was mended between two of its looks.
Once an "old disk" was a backup of another cluster's. And the closing loss of two disks could come on top of a machine
that had been given up but still held seats, which made three. In each case the trace showed that the nodes had been right.

The first run of 100,000 seeds had 14 failures: the 11 that the table counts out of 100,000, and 3 of that last kind.
At such rates, the 300 seeds in CI guard only against gross breaks, and a change to the protocol needs a long run.

## An expired row, read at an earlier epoch

A later run of 100,000 seeds, on `87857b0`, failed once, under P3 (seed 85,959). A partition last changed in epoch 11. In epoch 12 a row's time
ran out and the sweeper removed it, which counts as no change. A checkpoint was then read at 12 and named 11, after the head. The partition was rebuilt from it,
and a read at exactly 11 missed the row that an earlier read at 11 had seen. The wrong guess was that an unchanged partition reads the same at every epoch.
A rebuilt partition now answers only from the epoch that was committed when it began to serve. Its test is a script in `LimitsOfThePromisesTest`, which misses the row without the fix.

## A base written twice under one name

A run of 100,000 seeds on `58f88c0` failed once (seed 61,741): two untouched disks found their copies of one partition not whole.
An accepted replay's base was recorded before its term was activated. One heir answered the term's start before it had heard of that record, so it said that its copy was not whole, and the activation believed it.
The repair then wrote a base of the same term and epoch. Its pace gave it six parts where the first had eight, and it replaced them one by one, on all three disks. Until the next repair, the rows were whole only in the owner's memory.

An activation now leaves all three copies whole if a base was recorded in its term, so no repair follows. Skipping the repair alone would have left the partition short of copies until it next changed. The test is in `ClusterStateTest`.

## Choices

- **P1 is checked on the disks' bytes.** Surviving faults alone would catch a missing copy only when the right two disks
  are lost within milliseconds of an acknowledgement. Each write carries an eight-byte token, and the fake disk reports
  the tokens in what it makes durable. Acknowledging at two copies then fails within the first three seeds.
- **The control log is a model.** Ratis has its own threads and clock, so it cannot run in virtual time. The model is
  harsher than Ratis where the port allows it: a proposal in doubt may commit under another leader.
- **Regressions are scripts, not pinned seeds,** because a pinned seed goes on passing after it has stopped reaching the race.

## A checkpoint that never hurried

Seeds 25066 and 47947, of 70,000, did not settle within their two minutes. In the first, a base of one large partition was still being written at the least pace, 35 times `checkpoint-age` after it fell due.
A checkpoint takes over its partition's debt when it starts, so nothing was left to raise the pace. The age of that debt now counts until the checkpoint is recorded. The second seed failed with the same message, and was not traced.

## A first epoch dated 1970

Seed 163, on an unreleased build, told a follower that it had missed records which were kept for ten years. The first epoch had opened before a majority had told the time, and so had batch time 1. The next jumped by 57 years,
and all that the first had written expired. The barrier now waits for that majority.

## A journal that kept an outage's room

Seed 6949, of 60,000 on an unreleased build, ended with 320 KB of journal files on a quiet node, where 2 KB are usual. A snapshot had held an outage's pending updates, and the next one was due only after as many bytes again.
No answer was wrong. An oversize snapshot is now replaced at the next commit.

## A run of 100,000 seeds

On commit `0fb32b7d`, **the first 100,000 seeds all passed**, in 20 shares of `simulator/simulate run FIRST COUNT`, and all 46 mutants were caught. A core runs about 170 seeds a minute.
Rare races have shown in 1 seed of 100,000, so run it after any change to the protocol.

| reached | count |
| --- | --- |
| committed epochs | 6,799,109 |
| writes acknowledged | 50,852,186 |
| writes refused for good, and never applied | 7,768,715 |
| reads compared with the model | 47,659,432 |
| reads that the model could not judge: rows that expire, or behind a write of unknown fate | 3,409,961 |
| elections | 332,615 |
| runs beyond the promise that lost data, and said so | 5,059 |
