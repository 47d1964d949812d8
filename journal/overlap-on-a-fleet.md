# Overlapping epochs on a fleet

## The questions

They were written before any cluster was started.

1. **Does the early tick, by itself, keep more reads fresh at 1x on 68 two-core servers?** It acts only when an epoch outlasts the beat, and it spends processor time and packets, which those servers lack. The simulator leaves out reads, and one machine cannot tell, since the load alone takes 32 cores. Fewer servers cannot either: deputies start above 48, and an epoch waits for the slowest of all.
2. **Do 30 four-core servers keep 20 million events a second under 1% stale, while one is slowed and one is killed,** and does one fault still lead to more fences? The job needs about 20 cores, and the load 10 more.
3. **How does the merged build compare with 0.9.0** on the same machines?

The answers are:

1. **No gain showed,** so [early ticks](overlapping-epochs.md) were taken out again. Two open epochs did not win either.
2. **No, and [the merged build was worse than 0.9.0](#the-biggest-night) in all three pairs:** 48, 5.8 and 7.1% stale reads, against 8.0, 2.5 and 2.4%. The target is 1%.
3. On 68 servers it had 7.6% stale reads, just after 0.9.0 had 14%. **The target of 0.5% is missed.** The hosts changed more from run to run than any two builds differ, so one pair proves little.

## All of 1x on 68 two-core servers

The method is that of [the manual](../docs/fleet.md), with 32 four-core load machines and an eighth of the reads through the Redis port. Each run founded a new cluster, warmed up for 80 s, and was measured for 60 s, with a trace. All runs had the same machines, one run at a time. They took 382 core-hours.
**No answer was wrong, and no old read lacked its mark,** in 12 million reads and all rows of each run.

The rows are in the order of the runs. A p99 is that of the median load machine, in its median second. Moves and fences are the controller's counts, which include the warm-up and begin again with a new controller. We caused no fault.

| build | stale | median ms from tick to commit | read p99, ms | update p99, ms | partitions moved | fences | cores withheld from the median server |
| --- | --- | --- | --- | --- | --- | --- | --- |
| early ticks alone, `c7a381fe1` | 73% | 633 | 49 | 133 | 4,181 | 4 | 0.23 |
| its parent, `ec650aa08` | 70% | 599 | 45 | 119 | 4,852 | 8 | 0.23 |
| the new rules for fences and speeds, without early ticks, `848c7832e` | 93% | 739 | 55 | 159 | 120 | 2 | 0.22 |
| both, `9eabced0a` | 82% | 701 | 48 | 129 | 714 | 5 | 0.22 |
| *From here on, only one load machine asks the nodes what they have used.* | | | | | | | |
| two open epochs, on `d4fafdca1` | 42% | 587 | 45 | 129 | 520 | 6 | 0.20 |
| early ticks, `d4fafdca1` | 16% | 464 | 42 | 97 | 705 | 3 | 0.20 |
| two open epochs | 15% | 450 | 43 | 101 | 340 | 2 | 0.20 |
| **0.9.0** | **48%** | 521 | 43 | 100 | 3,201 | 3 | 0.22 |
| early ticks | 15% | 464 | 41 | 93 | 671 | 5 | 0.20 |
| two open epochs | 25% | 521 | 42 | 105 | 693 | 3 | 0.17 |
| `d4fafdca1` with early ticks switched off | 1.6% | 357 | 36 | 78 | 531 | 0 | 0.17 |
| early ticks | 4.8% | 411 | 38 | 84 | 724 | 1 | 0.18 |
| early ticks switched off | 10% | 385 | 38 | 87 | 794 | 2 | 0.17 |
| **0.9.0** | **14%** | 428 | 37 | 82 | 3,449 | 2 | 0.20 |
| the floor | | | 21 | 28 | | | |
| **the merged build, `a7ea07eb6`** | **7.6%** | 362 | 36 | 78 | 430 | 1 | 0.17 |

The commits `c7a381fe1` and `848c7832e` were trials, and are not in the history; `1a5d72635` and `d4fafdca1` are their merged forms. In the third and fourth runs, 292 and 183 reads failed. A floor before the first run gave no figure, since over 1% of its requests had no answer.

- **The hosts grew calmer during the 80 minutes.** The same build of 0.9.0 went from 48% to 14%. So compare only neighbours.
- **Early ticks:** of three neighbouring pairs, they lost two (73 against 70%, and 4.8 against 1.6%) and won one (4.8 against 10%). That is no win. They may not be a loss either, and a quieter fleet could tell.
- **Two open epochs** had 42, 15 and 25% beside their parent's 16 and 15%.
- **Moves fell to about a fifth** with [the trial for speeds](work-by-speed.md#a-trial-before-each-change), but not to none. Fenced servers account for some, and the run without a fence still had 531. Their cause was not traced.
- **Read p99 is 1.7 times the floor's,** where the target is 1.25 times. It did not change.

### Two wrong readings

The first four runs stalled for 1.7 to 6.2 s, at least one of them just as the measured time began. All 32 load machines asked the controller for its status then, and every node for what it had used. [The last fleet](two-releases-on-a-fleet.md#what-to-do-next) had shown that, and we should have mended it before this one.
We mended it in the same run that first tried two open epochs, and took the fall from 82% to 42% for their gain. The parent's 16% in the next run ended that. Before, we had blamed the new rules for fences for the third run's 93%, with no more reason.

### Where the time goes now

This is the last run. An epoch took 385 ms in the mean, where [the limit](where-the-time-goes.md#all-of-1x-on-68-two-core-servers-at-a6006ea54) is about 17. The typical read took 7.8 ms, and the typical update 24.

| mean ms from the tick until a server | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- |
| has the tick | 14 | 29 | 65 | a peer or link |
| has routed its input | 20 | 45 | 94 | began late 49%, more work 32%, host 20% |
| has the opening | 130 | 140 | 164 | began late 52%, host 39% |
| has run stage 1 | 155 | 183 | 217 | host 44%, began late 32%, slower cores 18% |
| has the shuffled input of stage 2 | 235 | 253 | 269 | began late 45%, host 32%, a peer or link 23% |
| has run stage 2 | 245 | 266 | 291 | began late 63%, host 27% |
| has its lineage on three disks | 283 | 311 | 339 | began late 49%, host 32%, a peer or link 19% |
| knows of the commit | 393 | 401 | 424 | began late 47%, host 32%, a peer or link 20% |

Until 90% were prepared, an owner computed for 14% of the time, sent for 23%, was on its disk for 5%, and waited for a slower server for 59%.

### What stands in the way

**The servers wait for one another because each is full of packets.** The node uses 0.53 of a server's two cores. The kernel and the tunnel use 0.86 more, for 5,500 packets a second each way, and the host withholds 0.17.
Of those packets, 3,300 go to clients, about one for each request: a reader has too few calls for one server to share a packet. So even the tick takes 65 ms to reach the last server, and no server is last at a step in over a fifth of the epochs.
Overlap shortens the usual epoch's wait, but the stale reads come from the epochs in which some server stalls. The next thing to try is fewer packets for each read and update, or servers with a real network card.

## The biggest night

Thirty four-core servers took 20 million events a second of `viral`, with 20,000 reads and 5,000 updates, from 16 load machines. Each run founded a new cluster, warmed up for 50 s, and was measured for 80 s. After 13 s, one server shared its cores with eight busy loops for 30 s. After 55 s, another was killed.
The runs took 104 core-hours. **No answer was wrong,** in 2.4 million reads and all rows of each run, and no request failed. The floor's p99 was 11 ms for reads and 28 for updates. Three or four servers had sick hosts, which withheld up to 1.8 cores.

| build, in the order of the runs | stale | median ms from tick to commit | read and update p99 of the median second, ms | the slowed server was fenced after | partitions moved | cores withheld from the mean server |
| --- | --- | --- | --- | --- | --- | --- |
| `a7ea07eb6` | **48%** | 270 | 19, 51 | 3.5 s | 1,254 | 0.29 |
| 0.9.0 | 8.0% | 264 | 16, 42 | 1.7 s | 2,526 | 0.23 |
| `a7ea07eb6` | **5.8%** | 270 | 18, 47 | 2.1 s | 1,240 | 0.24 |
| 0.9.0 | 2.5% | 217 | 16, 38 | 2.1 s | 2,725 | 0.19 |
| `a7ea07eb6` | **7.1%** | 236 | 16, 38 | 4.7 s | 1,216 | 0.16 |
| 0.9.0 | 2.4% | 205 | 14, 35 | 1.7 s | 2,147 | 0.12 |

**Take this for a regression until it is explained.** The hosts grew calmer, and the new build went first in each pair. But its last run was also worse than the run of 0.9.0 before it.

- In the first run, one load machine's streams were up to 9 s behind from the warm-up until the 37th second, while epochs were on time. We did not find why. Two sick servers were fenced then, and a third was fenced later.
- Our guess for the others is that the new rules react to truly unequal hosts more slowly. In its second run, 0.9.0 fenced three sick servers within 14 s, which the budget for fences forbids. It also shares work by speed within seconds, where the trial takes a minute, and so half of such a run.
- No death was followed by a fence within the measured time, in either build.

This is the last run of the new build. An epoch took 273 ms in the mean, about ten times [the limit](where-the-time-goes.md#the-machines-and-the-limit).

| mean ms from the tick until a server | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- |
| has routed its input | 15 | 26 | 44 | other threads 46%, began late 25% |
| has the opening | 56 | 58 | 64 | began late 68% |
| has run stage 1 | 114 | 150 | 196 | slower cores 38%, other threads 33%, host 19% |
| has run stage 2 | 220 | 231 | 241 | began late 48% |
| has its lineage on three disks | 236 | 250 | 259 | began late 73% |
| knows of the commit | 277 | 279 | 293 | a peer or link 49%, began late 43% |

Until 90% were prepared, an owner computed for 28% of the time, sent for 21%, was on its disk for 2%, and waited for a slower server for 49%. **One server was last in stage 1 in 43% of the epochs,** which is what sharing by speed should end.
Next, run this night with the budget for fences and the trial for speeds each taken out alone, in alternating order, and for longer than the trial.
