# Sharing out work by measured speed

**The rules for speeds in the first sections are those of 0.9.0.** They chased noise, and [the last section](#a-trial-before-each-change) replaces them.

## The problem

[The first table](where-the-time-goes.md) showed owners waiting for a slower one for 47% of an epoch, on 30 servers whose speeds differ 2.3 times. The balancer made that worse in three ways.

- **It measured the wrong time.** An owner's time included its report and two trips through the network. So the less work an owner had, the slower it seemed, and its share fell to the floor. Eleven healthy servers ended with 69 to 85 partitions, and the rest with 172.
- **It moved partitions after every second epoch, for ever.** A round of moves voids all routed input. Behind a backlog, the next epoch opened after 230 to 290 ms where the others took 40 to 60.
- **Nothing spread the input.** A producer that lost its node turned to the next in the list. One server ended with 7 of 64 streams, which is more than `epoch-size` lets it give, so reads never turned fresh again.

The question for each cluster was: on the same machines, do these changes shorten an epoch, and does 20 million a second then stay fresh through a slowed and a killed server?

## The rules

| rule | class |
| --- | --- |
| An owner's speed is its work over the time for which its own rounds ran. Work is counted as the balancer counts it. An owner with a very hot partition is left out. | `TaskTimes`, `Speeds` |
| The balancer gets new speeds only if, for 3 s of busy epochs, they would have shortened the slowest owner's rounds by 30% and by 25 ms. | `Speeds` |
| The time that they would have saved must also pass a price. That starts at an interval, doubles with each round, and halves in 30 s. | `Speeds` |
| It then levels all owners in one round, by swaps with their standbys. | `OwnerMoves.levelAtOnce` |
| While epochs are busy, swaps wait for one another, for up to 2 s. | `Swaps` |
| A node with 1.5 times its share of the input sends producers away, down to 1.15 times. It uses the refusal of a draining node, which the clients of 0.8.0 obey too. | `StreamSpread` |
| A producer that loses its node chooses the next by chance. | `Pipeline` |
| An aborted epoch's running tasks get 50 ms to end by themselves. | `EpochExecutor` |

The last rule comes from a recording of the JVMs. An abort ended the running folds through a branch that they had never taken, so nearly all servers threw the job's compiled code away in the same millisecond.
On one heir, the first large epoch after a death took 1,390 ms of processor time where 380 was usual.

## What it gained

The rules for speeds and swaps, without the price, were timed against the old build on the same 30 servers, once each, with 30 million events a second offered. The new build also routed ahead, as the next section describes, and its producers turned by chance.

| | old | new |
| --- | --- | --- |
| events committed in a second | 28.2 million | 29.7 million, which is all |
| mean ms from tick to commit | 770 | 529 |
| until the last server has routed | 153 | 62 |
| partitions of an owner | 90 to 209 | 101 to 159 |
| mean ms of stage 1, on the fastest and the slowest owner | 129 and 397 | 108 and 215 |
| read p99 of the median load machine and second, ms | 44 | 27 |

Reads were stale in both, since two epochs of 529 ms are over the limit. Spreading the streams was timed on other hosts. The busiest server then routed 1.4 times the median's input, where it had routed 2 to 3 times. The rule for aborts was not timed alone.

## What failed

| option | result |
| --- | --- |
| Route ahead again when a late epoch is prepared | Its gain was not timed alone. It makes reports quick in an overload, and the controller tells an overload by the time of reports and tasks. `FencingTest` then saw a healthy node fenced, so it was taken out. |
| Have TCP resend after 30 ms, by `TCP_RTO_MIN_US` | One epoch in 25 waits 200 ms for one block, which looks like a lost packet. With the option such waits remained, and retransmissions tripled. These machines' tunnels are TCP connections themselves, so the loss is probably theirs. It may pay on a real network. |
| New speeds whenever they are worth 25 ms | On 68 full two-core servers, a round's time is mostly noise. The balancer moved 300 partitions every 4 s, and each round cost 150 to 200 ms. That led to the price. With it, 30 servers had a round every 10 to 30 s. The 68 were not run again. |
| A mean of speeds over 4 s | The first grant came before the mean had settled, and was a quarter off. It is now 2 s. |

## A trial before each change

On 68 full servers, 0.9.0 [moved 4,600 partitions without a fault](two-releases-on-a-fleet.md#the-same-warm). Its test compared the slowest owner with the mean, and among many owners noise alone passes that test. The price only delayed a round.
The question was whether to delete `Speeds`. We expected to, since `weight` covers machines that are known to be unlike.

[A model](../experiments/work-by-speed) fed each design's real class with ten minutes of epochs, for five seeds. A round takes 60 ms at an even share. Noise is log-normal, and each owner draws it anew after a spell.
Moves are free and exact in the model, which flatters a design with many rounds: a real round cost 120 to 200 ms on the fleet. Each cell has the mean ms of the slowest owner, the rounds, and the partitions moved of 4,096.

| machines | owners | no speeds | 0.9.0 | all samples agree | **a trial** |
| --- | --- | --- | --- | --- | --- |
| equal; σ 0.5 for 2 s | 5 | 112 | 116, 22, 12,519 | 112, 0, 0 | 112, 0, 0 |
| | 68 | 204 | 218, 24, 12,650 | 204, 0, 0 | 204, 0, 0 |
| | 300 | 258 | 281, 25, 12,918 | 258, 0, 0 | 258, 0, 0 |
| equal; σ 0.3 for 20 s | 5 | 85 | 83, 14, 7,860 | 85, 0.4, 89 | 86, 2.4, 643 |
| | 68 | 121 | 120, 23, 10,095 | 122, 25, 480 | 121, 0.6, 88 |
| | 300 | 145 | 150, 24, 10,407 | 146, 85, 506 | 149, 4.2, 152 |
| up to 2.3 times apart; σ 0.2 for 2 s | 5 | 96 | 78, 1, 527 | 87, 1, 234 | 78, 1, 399 |
| | 68 | 122 | 103, 21, 4,511 | 116, 10, 217 | 99, 1, 378 |
| | 300 | 137 | 115, 22, 4,630 | 130, 30, 204 | 110, 1, 366 |
| up to 2.3 times apart; σ 0.5 for 2 s | 5 | 127 | 115, 22, 13,159 | 127, 0, 0 | 113, 1, 414 |
| | 68 | 234 | 224, 24, 12,158 | 230, 4, 103 | 207, 1, 380 |
| | 300 | 299 | 289, 25, 12,316 | 297, 19, 114 | 263, 1, 370 |

| design | verdict |
| --- | --- |
| No speeds | It never chases noise, but on unlike machines the slowest owner takes up to a quarter longer. Rented machines differ that much, and their operator does not know which are the slow ones. |
| 0.9.0 | It wins on unlike machines, but loses up to 9% on equal ones, and never comes to rest. |
| All samples agree: an owner's speed falls when twelve samples of 4 s are all a fifth below it | Our first attempt, and a poor one. Each owner is judged alone, so a lasting difference hides in that owner's noise, and each verdict is a round of its own. It gained 0 to 9%. |
| **A trial:** the speeds that the first 32 s suggest must have shortened seven of the next eight samples of 4 s, and the median one by a factor of 1.15 | Chosen. It asks whether the differences repeat themselves, and all owners are evidence for that. So it gets surer as the cluster grows, where a threshold gets less sure. |

The length of the trial decides how slow a noise it can tell from a lasting difference. With spells of 20 s and the first form of the trial, 68 equal owners had 23 rounds at 24 s, 4.8 at 48 s, and 0.4 at 64 s. **Such slow noise still causes a move now and then.**
At first a change did not clear the samples, and the same samples then passed one trial after another.

That first form demanded a gain of a tenth in every sample. It did as well in the model, but **it never moved a partition on real nodes.** Five pinned nodes ran at their capacity, and another program took a third of two of the cores for two minutes.
In a second run, the logged samples showed why that can happen. An overloaded cluster has only two epochs in a sample, and a quicker owner's pace wavered between 0.46 and 0.86 of the median's, so some sample always fell short. A sample also lasted 5.3 s, since its overshoot was dropped. Both are mended.

| on five real nodes, one run each | result |
| --- | --- |
| Equal cores, of which another program took 0 to 35% by turns, for 40 s | No move and no fence. That is shorter than a trial, so it shows little. |
| Two nodes had a lower priority on one shared core, and took 1.2 to 1.9 times as long | After about a minute they went from 64 partitions each to 50 and 49, and nothing moved in the next minute. |

**The gain is shown only in the model.** Nodes that share one core cannot gain by moves, and the final form has not run on pinned cores or on a fleet. If `capacity` shows no gain there, delete `Speeds`.

The balancer now treats new speeds as it treats new weights. Its second way of moving partitions (`levelAtOnce`), the state that went with it, and the price are deleted.

**The cost:** a machine that becomes twice as slow keeps its full share for about a minute, where 0.9.0 reacted within seconds. One that is three times as slow, or starved, is still fenced within seconds. Two tests wait longer for that reason.

`NoisyMachinesTest` has 68 simulated nodes with the first row's noise for 90 s. It fails with the rules of 0.9.0. The simulator cannot show a gain, since its tasks do not queue for cores.

## A plainly slow owner needs no trial

The trial made two tests fail that demand relief for a slow owner within 30 s. Their limits were raised at first, and an independent check found that the tests had been right. They have their old limits again.
An owner now gets its measured speed at once if its rounds took over twice the median's time in four samples in a row. No other owner's speed changes then.

| attempt | result |
| --- | --- |
| A trial of four samples, if no owner's pace strays from its mean by a quarter | Five equal owners with spells of 20 s had 14.6 rounds and 6,311 moves in the model, as under 0.9.0. |
| The same, but not within ten minutes of a change | 3.6 rounds and 1,042 moves. But the simulated cluster's healthy owners waver by a half, so its test still failed. |
| **Twice the median four times in a row, but not within ten minutes of a change** | Chosen. Both tests pass. |

In the model, equal machines with spells of 2 s still make no move, and the slowest owner's times stay within 3 ms of the table above. **The cost shows with spells of 20 s,** which nothing can tell from a lasting difference within 30 s. There, 5, 68 and 300 owners had 946, 157 and 165 moves in ten minutes, against 643, 88 and 152 with the trial alone.
