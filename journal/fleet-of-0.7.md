# All of Tidewater on a hundred small machines

## The question

**Does 1x stay fresh on two-core servers, standard and viral, through a death?** The target is under 1% of reads stale, with read and update p99 within 1.5 times the floor's on the same machines.

One machine cannot answer it. A rehearsal of 21 nodes, each with a fleet's rate, filled sixteen shared cores and fell behind. It gave packet counts only.
The simulator gives 100 ms from tick to commit for 90 nodes, where 0.6.0's real fleet took 804, so it leaves out what matters there.

A load machine carries about 8,000 requests a second, so 1x needs 32 of them. That leaves 68 servers, and no smaller fleet has the room.

## The first fleet, at `e5781adc`

The floor's p99 on the median load machine was 18 ms for reads, and 39 for updates on three disks of three.

| run | tick to commit | stale | read p99 | update p99 | |
| --- | --- | --- | --- | --- | --- |
| standard, 50 s after a cold start | 1,003 ms | 95% | 45 ms | 141 ms | Four servers were fenced. The Redis readers got no answers for 90 s. |
| standard, warm, 120 s | 332 ms | 6.8% | 28 ms | 82 ms | No Redis readers, and no check of the answers. |
| viral, 135 s, with a death | 350 ms | 7.9% | 27 ms | 84 ms | No Redis readers. No wrong answer in 15 million reads and all rows. The death made 2.3 s of reads stale. |

The p99s are those of the median load machine's median second. A server was busy for 1.3 of its two cores: 0.4 in the node, and most of the rest in its tunnel. **The workers needed only 0.04 cores.**

**Workers that yield.** In the cold run the optimising compiler took 24 s of each server's time. That compiler is nice, but the workers were in the idle class below it, and the rule for crowded cores counted nice time as free.
In the viral run the workers' class changed every 10 s. Reads were 14.9% stale in the idle class (11% without the death), and 2.8% outside it. Update p99 rose from 82 to 94 ms.
`Yielding` now goes by what the workers get. A first such trial, in the warm standard run, was spoilt: its script failed on 40 servers and left their workers at normal priority.

## The second fleet

Its question: **where do the 270 ms of an epoch go, when each server's work takes 20?** The simulator has no slow hosts, and on one machine all nodes share the same delays.
The build records each message and task of an epoch, and switches thread placement, gathering and the relay of orders every 5 s.

The build was `b8c2c89c` with [that patch](../experiments/fleet-trace). The floor's p99 was 19 ms for reads and 65 for updates. The answers were not checked.
After a cold start and 70 s of warm-up, epochs took 323 ms where they had taken 1,003. About 6% of reads were stale over 120 s, read p99 was 25 ms and update p99 82.
**None of the three switches made a difference** that stood out from the hosts' noise.

These are the means of 50 epochs, in ms from about the tick:

| step | the median server | the last server |
| --- | --- | --- |
| has sent its report | 27 | 65 |
| has the opening | 85 | 111 |
| has its blocks | 104 | 149 |
| has run the first round, in 7 ms of processor time | 122 | 193 |
| has what it relays | 166 | 216 |
| has its shuffled input | 206 | 246 |
| has run the second round, in 2 ms of processor time | 215 | 263 |
| has its lineage on three disks | 244 | 318 |

An epoch waits eight times for the last of 68 servers, and each time some server stands still for 30 to 50 ms. No server was last in more than a sixth of the epochs at any of these steps.
The hosts withheld 0.14 cores from the median server, and 0.4 to 1.2 from the worst one of each ten seconds. That did not follow a server's own load: the correlation with its packets was -0.3.

| option | why not |
| --- | --- |
| Tick sooner after a slow epoch | Replayed on the recorded epochs, that takes 4.2% stale to 3.6%. Slow epochs come in runs. |
| Fence a server by its withheld time | Four or five servers are starved at a time, and mostly other ones 30 s later. Each fencing aborts an epoch. |
| Fewer bare acknowledgements | They are a fifth of a server's 12,500 packets a second. Linux delays one for 40 ms at most, and a client's requests to one server are 22 ms apart, so we estimate 4% to gain. |

A run of 35 s had eight Redis readers, each with one pipelined connection. Their machines' read p99 was 80 to 145 ms, against 29 for the others. Replies on one connection keep their order, so each waits for the slowest owner before it.
Those readers had also all chosen the first eight servers, which are the voters. They are now spread over the servers.

## The third fleet

It puts the first question to a build without a trace: both loads for three minutes, each with a death, an eighth of the reads through the Redis port, and every answer checked.

The build was `baf4c0a7`, and [the last section](#the-figures-of-the-last-fleet) has the figures. **The answer is no, not yet:** 3.1% and 1.6% of reads were stale. Each death accounts for under half a point of that.
Over a fifth of the standard run's stale reads came in its first four seconds, and 2,137 in its last fifty. We do not know whether that was the JVMs warming up or the hosts.
The worst server lost 0.3 to 0.4 cores to its host, against 0.7 on the first two fleets, so some of the gain is the hosts'. No older build was run beside it.

The three fleets took 182 core-hours.

## The figures of the last fleet

The machines are virtual, on shared hosts, and linked by tunnels that run on the machines' own cores. Hosts differ twofold in speed. Machines with a real network card have not been tried.
Each figure is from one run of 180 s, with 11 million rows of N = 32, default settings and TLS. An eighth of the reads went through the Redis port.

### Under load

The floor is a bare echo for reads, and three fsyncs for updates. The floor ran alone for 24 s on the same machines, at the same rates.
The slowest load machine sets a p99 over all machines, so the rows of the median machine are the fairer comparison. For Tidetable those rows give the median second, and for the floor the whole run.

| | standard | viral | the floor | target |
| --- | --- | --- | --- | --- |
| reads marked stale | **3.1%** | **1.6%** | | under 1% |
| read p50, ms | 5.0 | 4.4 | 2.2 | |
| read p99 on the median load machine, ms | **26** | 24 | 17 | 25, which is 1.5 times the floor's |
| the same on the machines with a Redis reader | 56 to 94 | 39 to 62 | | |
| read p99 of all reads, ms | 71 | 48 | | |
| update p50, ms | 15 | 15 | 6.5 | |
| update p99 on the median load machine, ms | **60** | **63** | 40 | 59 |
| update p99 of all updates, ms | 68 | 114 | | |
| median from tick to commit, ms | 287 | 235 | | |
| wrong answers, failed requests, and old reads that were not marked | 0 | 0 | | 0 |
| packets that the median server sends in a second | 5,600 | 4,950 | | |
| cores on the median server: busy, the node's, withheld by its host | 1.25, 0.41, 0.10 | 1.20, 0.40, 0.11 | | |

An epoch's work takes a server about 10 ms. But the epoch waits eight times for the slowest server, and at most moments some host has stopped a server for 30 to 50 ms. Reads turn stale when an epoch takes about 500 ms.
A pipelined Redis connection gets its replies in order, so each reply also waits for the slowest owner of the reads before it.

While the rows were loaded and the JVMs were cold, two servers were fenced, and one of them was also removed and rejoined. No server was fenced in the measured time.

### Deaths and overload

| one server is killed | standard | viral |
| --- | --- | --- |
| longest time without a new epoch | 0.9 s | 1.0 s |
| stale reads, as seconds' worth of all reads | 0.9 | 0.8 |
| three copies exist again after | 4.8 s | 3.0 s |

Two deaths at once, overload, and rows of 2 KB have been tried on a fleet only with [earlier builds](fleet-of-0.5.md).

### The simulator beside real fleets

With events alone, 28 servers took 70 ms from tick to commit, where the simulator gives 39. Under the whole load, 82 servers took 146 ms, where it gives 63 for their events.
