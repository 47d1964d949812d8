# Two releases on one fleet

## The questions

They were written before any cluster was started.

1. **Is 0.9.0 slower than 0.8.0 at 1x on 68 two-core servers?** An early 0.9.0 had [74% stale reads](where-the-time-goes.md#all-of-1x-on-68-two-core-servers-at-a6006ea54) there, and an early 0.7.0 had [3%](fleet-of-0.7.md) on other hosts. No release ran as a control.
   One machine cannot tell, since the load alone takes 32 cores, and all nodes would share one host's delays. Fewer servers cannot either: deputies start above 48, and an epoch waits for the slowest of all.
2. **Does the final build keep 20 million events a second fresh on 30 four-core servers, without and with faults?** The earlier runs were single, and the calm one was not checked. The job needs about 20 cores, and the load 10 more.

The answers are:

1. **The 74% came mostly from the hosts.** The build that once had 3% had 86% here, and no build keeps up. After a cold start, 0.9.0 was no worse than 0.8.0. **Once warm, it had more stale reads than 0.8.0,** and we did not find the cause. Nothing was changed.
2. **No.** It commits all events, but 0.2 to 4% of reads were stale without our faults, and 8 to 53% with them. The target is 0.5%.

The machines are virtual, on shared hosts that differ twofold in speed. Their traffic goes through tunnels that use their own cores, and TLS is on. The two fleets took 276 and 62 core-hours.

## All of 1x after a cold start

Each run founded a new cluster with default settings, loaded the rows, warmed up for 80 s, and was measured for 60 s. Nothing was killed. The 32 load machines ran the build's own generator, with an eighth of the reads through the Redis port.
0.9.0 is `b8f86b2f`, 0.8.0 is `cfb39775`, and the early 0.7.0 is `baf4c0a7`. **No answer was wrong,** in 12 million reads and all rows of each run.

The rows are in the order of the runs. A p99 is that of the median load machine, in its median second. The floor's is over its 24 s.

| build | stale | median ms from tick to opening, and to commit | read p99, ms | update p99, ms | longest time without an epoch | cores withheld from the median server |
| --- | --- | --- | --- | --- | --- | --- |
| the floor | | | 27 | 115 | | |
| 0.9.0, traced | 92% | 198, 753 | 57 | 141 | 1.8 s | 0.23 |
| 0.8.0 | 98% | 182, 989 | 77 | 190 | 8.5 s | 0.27 |
| the floor | | | 22 | 30 | | |
| 0.9.0 | 48% | 157, 543 | 44 | 107 | 1.0 s | 0.18 |
| 0.8.0 | 99% | 152, 934 | 129 | 489 | 37 s | 0.20 |
| early 0.7.0 | 86% | 119, 741 | 61 | 180 | 8.6 s | 0.20 |
| the floor | | | 26 | 74 | | |
| 0.9.0, traced | 81% | 191, 631 | 50 | 127 | 6.4 s | 0.22 |
| 0.8.0 | 83% | 123, 664 | 58 | 165 | 1.3 s | 0.21 |

The second run of 0.8.0 committed under half of its events in time, and 2,707 of its requests failed. So did 23 of the early 0.7.0.
On the fleet with 3% stale, the hosts withheld 0.10 cores, the floor's read p99 was 17 ms, and the warm-up was longer.

Two things make these runs an imperfect comparison:

- **0.8.0 was still compiling.** Its optimising compiler took 0.05 to 0.15 cores, and that of 0.9.0 took 0.02 to 0.03.
- **The measuring probably caused the four long gaps.** Each began within four seconds of the start of the measured time, when all 32 load machines ask every node what it has used. In the traced case, three servers then had almost no idle time for over 3 s, and were fenced for stalled links. Only the first load machine's answers are used, so the others need not ask.

## The same, warm

The last cluster of each release then got a second run, checked, with no wrong answer. It had 45 s with half of the reads and updates, and 45 s with all. All events came throughout.

| requests | build | stale | median ms from tick to opening, and to commit | read p99, ms | update p99, ms | cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| half | 0.9.0, traced | **25%** | 118, 441 | 26 | 77 | 0.09 |
| half | 0.8.0 | 5% | 56, 361 | 30 | 90 | 0.04 |
| all | 0.9.0, traced | **38%** | 139, 502 | 44 | 97 | 0.22 |
| all | 0.8.0 | 26% | 78, 474 | 49 | 128 | 0.19 |

To get more pairs quickly, we then kept a cluster of each release on the same machines, and loaded them in turn. **That was a poor method.** Both were much slower than they had been alone, and both fenced servers even while idle. These runs are not checked, and their 0.9.0 is `76b54bac`, traced.

| run | stale | median ms from tick to opening | mean ms between epochs |
| --- | --- | --- | --- |
| 0.9.0, cold, all requests after a warm-up of 60 s, with deputies on and off by turns | 100% | 578 | 3,400, with about 20 fences |
| 0.8.0, all requests at once, while the other cluster repaired itself | not summed | | three epochs in 55 s, with over 20 fences |
| 0.9.0, half | 68% | 167 | 639 |
| 0.8.0, half | 67% | 97 | 650 |
| 0.9.0, half, with deputies on and off by turns | 71% | 153 | 678 |
| 0.8.0, half | 40% | 84 | 574 |

So in all four warm comparisons, **0.9.0 opened its epochs 60 to 70 ms later,** and its reads were never fresher. In the checked pair, its reads and updates were quicker.

| suspect | finding |
| --- | --- |
| Deputies | The controller switched them every 10 s, in one run. Epochs opened after 165 ms with them and 131 without, and 69% and 67% of reads were stale. That is at most half of the delay. Whole epochs differed by 57 ms, and by as much in a run without any switch. |
| Moves of partitions | 0.9.0 moved about 4,600 partitions in the checked run, and 0.8.0 moved 56. The ninth of the epochs that followed a move took 120 ms longer. But the others still opened after 128 ms. |
| The trace | Only 0.9.0 has one, and it was on in all warm runs. It reads `/proc/stat` on the protocol thread at each step. The one cold run without it was the best. Its cost was not measured. |
| The beat | 0.9.0 ticks as soon as an epoch has committed, while servers still apply that epoch. It was not tried with `exact-batches`. |
| The early fence, witnesses, probes, the rehearsal and the JVM's options | They were not tried one by one, and no profile was taken. A node of 0.9.0 used 0.50 cores and one of 0.8.0 used 0.47, and it sent 8% more packets. |

### Where an epoch's time goes

The table gives the mean ms from the tick until half, 90% and all of the servers of 0.9.0 had passed each step.

| a server | the third cold run | warm, with half of the requests |
| --- | --- | --- |
| has the tick | 36, 72, 138 | 9, 27, 71 |
| has routed its input | 46, 95, 185 | 15, 44, 101 |
| has the opening | 236, 256, 293 | 129, 137, 166 |
| has run stage 1 | 292, 352, 437 | 157, 193, 266 |
| has the shuffled input of stage 2 | 462, 491, 524 | 282, 307, 338 |
| has run stage 2 | 478, 516, 573 | 292, 321, 364 |
| has its lineage on three disks | 540, 592, 649 | 332, 379, 420 |
| knows of the commit | 728, 745, 775 | 462, 469, 496 |

In the warm run, an owner computed for 12% of the time, sent for 18%, was on its disk for 5%, and **waited for a slower server for 66%.** No server was last at any of these steps in over a seventh of the epochs.
The kernel took 48% of the cores, and the job's workers under 3%.

## Twenty million events a second, at `76b54bac`

Thirty four-core servers took the viral load from 16 load machines, with 20,000 reads and 5,000 updates a second. The three runs used one cluster, and each was measured for 120 s. The first began cold, with a warm-up of 60 s.
After 46 s, one server shared its cores with eight busy loops for 30 s. After 91 s, another was killed. The floor's p99, measured once before the runs, was 7 ms for reads and 18 for updates.

**No answer was wrong,** in about 3 million reads and all rows of each run, and no request failed. Five fixes of the product came after this build.

| | first | second | third |
| --- | --- | --- | --- |
| **the first 45 s:** stale reads | **4.0%** | 0.2% | **3.5%** |
| median ms from tick to commit | 278 | 175 | 207 |
| read and update p99 of the median second, ms | 15, 38 | 11, 28 | 20, 40 |
| **the 75 s with faults:** stale reads | **7.9%** | **53%** | **15%** |
| median ms from tick to commit | 303 | 454 | 273 |
| read and update p99 of the median second, ms | 16, 41 | 22, 68 | 17, 45 |
| seconds' worth of stale reads from the slowing until the kill, and after the kill | 5.4, 0.5 | 32, 8.2 | 10, 1.0 |
| the slowed server was fenced after | 1.7 s | 4.7 s | 5.0 s |
| three copies again, after the kill | 17 s | 22 s | 20 s |
| longest time without an epoch | 0.8 s | 2.4 s | 1.3 s |
| **the whole run:** stale reads | 6.5% | 33% | 11% |
| fences of servers that we had not touched | 1 | 4 | 3 |

Those other fences were all for a slow network. One fell in the first 45 s of the first run, and one in those of the third. In the third run, the killed server had been fenced 18 s before.
The slowed server cost more than the killed one. In the second run, two more servers were fenced while it was out, and nearly all reads were stale for 35 s.

The table gives the mean ms from the tick until half, 90% and all of the servers had passed each step.

| a server | the second run's first 45 s | all of the second run |
| --- | --- | --- |
| has the tick | 4, 6, 10 | 9, 14, 24 |
| has the opening | 37, 39, 42 | 63, 66, 72 |
| has run stage 1 | 79, 101, 122 | 141, 185, 225 |
| has run stage 2 | 142, 150, 156 | 251, 263, 278 |
| has its lineage on three disks | 157, 167, 175 | 278, 306, 319 |
| knows of the commit | 195, 196, 213 | 339, 341, 356 |

## What to do next

1. Compare the warm releases alone on their machines, three times, without a trace. If the later opening remains, try `exact-batches = true` and `deputies-above = 100`.
2. Have only the first load machine ask the nodes what they have used.
3. On full machines, one fence's recovery leads to the next fence, in both releases. Find out whether the detector should hold back there.
