# Where the time goes on the biggest night

## The questions

They were written before any cluster was started.

1. **Do 30 four-core servers keep 20 million events a second fresh, and where does an epoch's time go?** The load is viral, with 20,000 reads and 5,000 updates a second.
   One machine cannot tell: the job needs about 20 cores, the load 10 more, and all nodes would share one host's delays.
2. **What is full when more comes?**
3. **Is all of 1x under 0.5% stale on 68 two-core servers, through a death?** [The last such fleet](fleet-of-0.7.md) says why no smaller one can tell.
4. **Do 64 servers carry 1x's events on 200 GB of rows, through a death, its repair and a restart of all?** One machine has neither the memory nor the disk.

The answers are: only without faults; the slowest server of each step, at about 30 million; no; and yes. Each table is from one run, and each cluster had other hosts, so compare figures only within a cluster.

## The machines, and the limit

The servers are virtual, on shared hosts. Their traffic goes through tunnels that use their own cores, and TLS is on. Eight four-core machines send the load, as 64 streams.
[A bare kernel of the job](roofline.md) took 239 to 555 ns an event on these 30 servers, and 378 on the median one. **So the servers differ more than twofold.** A bare echo took 2.4 ms, and three fsyncs behind one owner 5.7 ms.

An epoch of 250 ms holds 5 million events. **The least time for it is about 28 ms:**

| part | how it is counted | ms |
| --- | --- | --- |
| the job | 5 million events at 378 ns, on 120 cores that all end together. Standbys run later. | 16 |
| tick, report, opening, shuffle and the word that an owner is prepared | five one-way trips of 1.2 ms | 6 |
| lineage on three disks, and the commit in the control log | each a round trip and an fsync, 3 ms | 6 |

## The first table, at `47704543`

`bench/epoch-times` makes these tables from [the nodes' traces](../docs/fleet.md#where-the-time-goes). This run had no fault, and lasted 60 s. Its check was cut off after five minutes, so its answers are not checked.

**An epoch took 216 ms in the mean, 7.7 times the limit,** and 401 ms at p99. No read was stale. Reads took 3.3 ms at the median and 17 at p99, and updates 10.4 and 33.

| mean ms from the tick until a server | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- |
| has the tick | 4 | 8 | 12 | its relay or link |
| has routed its input | 10 | 19 | 31 | more streams 59%, began late 15%, host withheld cores 14% |
| has the opening | 39 | 41 | 44 | |
| has the input of stage 1 | 50 | 55 | 60 | a peer or link 65%, host 28% |
| has run stage 1 | 90 | 122 | **151** | more processor time than the median server 72%, other threads 19%, host 7% |
| has the shuffled input of stage 2 | 165 | 169 | 174 | a peer or link 47%, host 27%, began late 26% |
| has run stage 2 | 171 | 178 | 187 | slower cores 30%, began late 30%, other threads 21%, host 18% |
| has its lineage on three disks | 184 | 194 | 203 | began late 71% |
| knows of the commit | 218 | 220 | 229 | |
| has level standbys | 210 | 240 | 284 | |

| until 90% are prepared, an owner is | share | of which |
| --- | --- | --- |
| computing | 31% | stage 1 23%, stage 2 4%, routing 4% |
| sending, or waiting for what has been sent | 21% | blocks 13%, lineage 4%, orders 4% |
| on its disk | 3% | |
| **waiting for a slower server** | **47%** | for its round 29%, its report 13%, its lineage 5% |

The median server's four cores were 42% idle. The node used 1.32 cores: rounds 0.40, standbys 0.16, routing 0.06, the protocol thread 0.20, links 0.14, clients 0.12, and disk threads 0.10.
**The tunnel took 0.9 more,** for 39 MB and 3,300 packets a second each way between servers, and the producers' input. Servers sent each other 59 bytes an event, of which about 23 are the two copies of lineage.

### Pushed further

| offered | committed | stale | tick to commit | opening | stage 1: half, last | idle cores | read, update p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 million | all | 0 | 216 ms | 39 | 90, 151 | 42% | 17, 33 ms |
| 30 million | 27 million | all | 627 | 133 | 340, 518 | 33% | 68, 109 |
| 40 million | 31 million | all | 660 | 129 | 396, 561 | 29% | 72, 109 |
| 20 million again, with one server slowed and one killed | all | **98%** | 437 | 111 | 219, 336 | 43% | 37, 71 |

Nothing is full at 30 million but the slowest server of each step. The last run shows why the first run's success is not safe:

1. **The balancer makes the tail.** In the first run it left eleven servers with 69 to 85 partitions, and the others with about 172. Stage 1 took 19 to 39 ms on the first kind, and up to 80 on the second. It takes a server's fixed delays for slowness, so the less work a server has, the slower it seems. After the faults, servers had 65 to 257 partitions.
2. **It never rests.** It moved 8,900 partitions in four runs. Each round of moves voids all input that has been routed.
3. **Streams pile up.** Servers had 0 to 4 of the 64 streams. A producer that loses its node turns to the next in the list, so one server ended with seven. It was last to report in 87% of the epochs, and never caught up.
4. **A slowed server was fenced after 5.2 s.** Eight busy loops shared its cores.

## The biggest night after the changes, at `6fa99f037` with the price of moves

[Work by speed](work-by-speed.md) has the changes, and what each gained. Between the two tables were two more runs of 20 million with the same faults, which were 86% and 51% stale.
In the first, one of eight load machines could not keep up, so later runs had sixteen. In the second, the hosts withheld up to 1.7 cores from a server, and single syncs took up to 2 s.

This run lasted 180 s. One server shared its cores with eight busy loops for 30 s, and another was killed. **10.4% of reads were stale, where the target is 0.5%.** No answer was wrong, in 4.5 million reads and all rows.
An epoch took 298 ms in the mean, for 6 million events, which is 9.6 times the limit. Reads took 3.2 ms at the median and 22 at p99, and updates 11.5 and 67. The floor had 2.5 and 8.8, and 6.0 and 23.

| mean ms from the tick until a server | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- |
| has the tick | 10 | 15 | 24 | |
| has routed its input | 19 | 33 | 50 | other threads 30%, more streams 27%, began late 24%, host 18% |
| has the opening | 65 | 68 | 74 | |
| has the input of stage 1 | 73 | 86 | 98 | a peer or link 66%, host 25% |
| has run stage 1 | 137 | 177 | 207 | other threads 39%, slower cores 27%, host 25% |
| has the shuffled input of stage 2 | 225 | 234 | 245 | began late 48%, a peer or link 33%, host 19% |
| has run stage 2 | 234 | 247 | 260 | began late 54% |
| has its lineage on three disks | 250 | 267 | 282 | began late 77% |
| knows of the commit | 304 | 307 | 322 | |
| has level standbys | 287 | 353 | 448 | |

Until 90% were prepared, an owner computed for 33% of the time, sent for 21%, was on its disk for 2%, and waited for a slower server for 44%. The owners' mean times for stage 1 were now level, at 45 to 75 ms. No server was last in it in over a tenth of the epochs.

| stale reads, as seconds' worth of all reads | cause |
| --- | --- |
| 2 | The slowed server, which was fenced after 1.6 s. |
| 12 | The kill, and the fence of another server 5 s before it. The first commit came 1.3 s after the kill, and the backlog took 5 s more. |
| 5 | Three more fences of servers on sick hosts, and single slow epochs. |

## All of 1x on 68 two-core servers, at `a6006ea54`

**74% of reads were stale,** and an epoch took 658 ms. No answer was wrong, in 12.9 million reads and all rows. The load was standard, for 180 s, with an eighth of the reads through the Redis port. The kill came just as the measuring began, and the longest gap between epochs was 1.7 s.
On the median load machine, read p99 was 43 ms and update p99 118. The floor had 21 and 34. The limit for an epoch is about 17 ms, counted as above.

| mean ms from the tick until a server | half | 90% | last |
| --- | --- | --- | --- |
| has the tick | 32 | 57 | 117 |
| has routed its input | 40 | 81 | 163 |
| has the opening | 224 | 237 | 271 |
| has run stage 1 | 271 | 320 | 398 |
| has the shuffled input of stage 2 | 424 | 453 | 491 |
| has run stage 2 | 439 | 474 | 522 |
| has its lineage on three disks | 497 | 547 | 602 |
| knows of the commit | 691 | 702 | 728 |

An owner computed for 13% of the time, sent for 23%, was on its disk for 4%, and waited for 59%. The last server had mostly begun late, or its host had withheld its cores.
**The job used 0.05 cores, and the machines were full all the same.** The kernel took 49% of the cores, mostly for 5,500 packets a second each way, and the hosts withheld 11%. Only 18% were idle. At that load, a message waits 30 ms for the median server, and over 100 for the last.

Three short runs on the same machines looked for a cause in the build. All were mostly stale.

| build | median ms from tick to commit |
| --- | --- |
| the run above, in which [the balancer chased noise](work-by-speed.md#what-failed) | 622 |
| with `balance = false` | 725 |
| and without deputies | 825 |
| `47704543`, before deputies, early relays and the new balancer | 754 |

An early 0.7.0 took 287 ms on other hosts, which withheld half as much, and its nodes used 0.41 cores where these used 0.54. **No release was run on these machines, so it is not known how much of that is the hosts' and how much is a regression.**

## 200 GB of wide rows

Sixty-four servers with five cores and 20 GB each held 48 million rows of 4 KB, which is 3.3 GB a server. They took 2 million events, 20,000 reads and 5,000 updates a second. The build was `51d04d59` with the new balancer.

| | measured | target |
| --- | --- | --- |
| stale reads until the restart, with one server killed | 0.02% | under 0.5% |
| three copies again after | 37 s | 120 s |
| after all servers were killed and started: the first epoch, and fresh reads | 41 s, 59 s | fresh within 60 s |
| wrong answers, in 4.8 million reads and all 49 million rows | 0 | 0 |
| median ms until the opening, until all are prepared, and for the commit | 26, 87, 16 | |
| read p50, and p99 of the median second; the same for updates | 3.1 and 13 ms; 8 and 37 ms | |
| one server's disk, and its process's memory, after the import | 11.4 GB, 9.3 GB | |

In the 27 s after reads had turned fresh, 3% were stale. No floor was run. The servers' traces were lost, so this run has no table of phases, and it is not known where the restart's time went.

**The import took 285 s, or 11 MB a second for each server.** Bulk input waits whenever any server's checkpoints are behind. By the code, each such refusal cuts a producer's window to one batch. One server's input then grew by half in each epoch, and took 5 s to recover.

## What stands in the way

1. **The phases do not overlap.** On the biggest night a server has about 2.3 cores for its workers, and they use 0.65. They get 1.7 in stage 1, and idle through most of the rest. Ticking for the next epoch while the last one commits would hide about a quarter of an epoch.
2. **The tail is now chance.** The last server of stage 1 gives its workers 1.1 cores, and it is another one each time. No placement helps that. A standby that finishes a late owner's partitions would.
3. **Packets take 1.5 cores of each server,** also while it only waits. On two cores that is nearly all. Most of those packets are for reads and updates. Machines with a real network card have not been tried.
4. **A failover at 20 million costs 2 to 10 s of stale reads.** All input is routed again, the first commit takes 0.3 to 1.3 s, and only about 10 million events a second are spare for the backlog. Routed input that survived a change of owners would shorten that, and make moves nearly free.

0.8.0 and 0.7.0 were [later run beside 0.9.0](two-releases-on-a-fleet.md) on 68 servers. The next things to do are 1 and 4. The check of the biggest night takes minutes, because every load machine makes every event again.

Seed 910655 of the simulator fails `P6Fresh` at `a6006ea54`. An abandoned batch arrives behind a gap, and the check counts it from its arrival, where [the promise](../docs/guarantees.md#p6-fresh) counts from the gap's end. [The check has been replaced](bugs/check-counts-a-batch-behind-a-gap.md).
