# Where the time goes on the biggest night

## The questions

They were written before any cluster was started.

1. **Do 30 four-core servers keep 20 million events a second fresh, and where does an epoch's time go?** The load is viral, with 20,000 reads and 5,000 updates a second.
   One machine cannot tell: the job needs about 20 cores, the load 10 more, and all nodes would share one host's delays.
2. **What is full when more comes?**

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
**The tunnel took 0.9 more,** for 39 MB and 3,300 packets a second each way between servers, and the producers' input. That is 59 bytes an event, of which 35 are the two copies of lineage and 24 the rest.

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

## 200 GB of wide rows

**The question:** do 64 servers carry 1x's events on 200 GB of rows, through a death, its repair and a restart of all? One machine has neither the memory nor the disk.

## All of 1x on 68 two-core servers

**The question:** is all of 1x now under 0.5% stale on the fleet of docs/fleet.md, through a death? [The last such fleet](fleet-of-0.7.md) says why no smaller one can tell.

## The biggest night again

**The question:** does the newest build hold 20 million for three minutes, through a slowed and a killed server, with every answer checked?
