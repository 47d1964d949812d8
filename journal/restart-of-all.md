# Recovering from a restart of all, on slow machines

## The problem

In three rounds of [the outside check](independent-check.md), two minutes could pass without a commit while faults struck seven two-core machines. Each time we wrote down
that faults came faster than cold JVMs recover, and changed nothing that helped. That guess was half wrong. The merged logs of those two minutes showed work that was thrown away:

| seen | cause |
| --- | --- |
| One node loaded 147 or 158 of 256 partitions, and others a handful. | The slowest machine's old process was the last to be found gone. Until then it passed for the one member of its trios that had never stopped, and was made owner of them all. Its successor kept those seats. |
| That node was expelled for stalled links three times in 12 s, and in another run seven times in a minute. | A cold, crowded process takes seconds over its handshakes. Its log tails were needed (R12), so the cluster then waited for its next incarnation, which began again. |
| Nodes were sidelined for a slow disk while they loaded, even with their data in memory. | Trial writes queued behind the recovery's reads, on threads that yield to everything else. |

## Reproducing it

Seven nodes with TLS, 256 partitions and one core each, under `bench --scale 0.02 --viewers 100000 --videos 10000`. All are killed and started, and the time runs to the first commit.
That alone showed none of the above, since the nodes start in step. Four busy loops on each of three nodes' cores showed all of it in the first run.
The host's speed moved by a factor of two within the hour, so only runs of the same minute compare, and there are few of each.

| with the busy loops | to the first commit, s | of that, from the election | most partitions on a node | live nodes expelled |
| --- | --- | --- | --- | --- |
| `71307f6` | 72 | 42 | 110 | 3 |
| the same, with the optimising compiler at nice 19 | 42 | 15 | 37 | 0 |
| with the controller's changes | 41, 48 | 14, 17 | 37 | 0 |
| and the optimising compiler at nice 10 | 39, 44 | 13, 17 | 37 | 0 |

The second row looked like a gain from the compiler's priority. It was luck: in that run the old processes were found gone together.

## What changed

- No partition gets a new owner until every member of the last term of office has been heard or expelled. A new process that joins from a member's address settles that at once.
- Where every holder has restarted, the one that owns least takes the partition. Nobody has rows in memory then, so evening out is free.
- A node whose tail is needed gets five stall limits before it is expelled for silence or stalls, unless its trial writes show a failing disk.
- Until its first commit, a node's own short silences raise its limit.
- Trial writes, and the verification of a disk at start, have their own threads at normal priority.

A review with scripted faults found four recoveries that the first version had made slower. Two were mended: a hung disk got the reprieve, and a node that kept pausing kept its partitions.
Two are the price. An awaited node that loses power is named as missing after 15 s and not 1.5; no epoch could have committed meanwhile. And if a second node falls silent with the controller,
the controller's partitions get owners 1.5 s later, with the first commit about as before.

The review also found an older flaw: with a link cut one way inside a trio, a restart of all never ended. Now the trio's third node becomes the owner. If the cut is between an awaited node and the controller,
the cluster still waits and names the node. Passing the office round whenever a node is awaited would cure that, at the cost of constant elections while a machine is simply down.

## The cold JVM

Without the busy loops, a node spends 18 s of processor time: 6 in the optimising compiler, 2.4 in the quick one, 2.4 on clients, 2 on starting and 1.6 on the protocol. Workers take under one.

| option | s, against 18 to 21 | so |
| --- | --- | --- |
| No optimising compiler | 9, 10 | It cannot be turned on later, and the node is built for it. |
| Its thresholds raised 10 times; 30 times | 18, 35; 19, 34 | No gain: profiled code is slow too. |
| That compiler at nice 10; at nice 19 | 19, 11; 17, 15 | Within the host's changes. A thread cannot raise its priority again, so a crowded node would stay slow. Left. |
| A class-data archive | 15.5, 16 | Left, as the next row. |
| An ahead-of-time cache | 20.5, 18, beside 21, 26 | A sixth or so. It must be made anew for each JDK and build from a running cluster, and on Java 25 it holds no objects under ZGC. Left for Java 26. |
| **Not stretching an empty password** | listening after 5.3 and 4.8 s, against 6.4 and 6.8 | Kept. Netty passes the TLS key through PKCS12 stores in memory, at 10,000 rounds each, and the JVM then optimises that loop. The whole recovery took 29 and 23 s against 28 and 29. |

Naming another store type to Netty's builder missed one that it makes while loading a class, so the JDK's property is set instead.

Probes of the control log give up after a second, which can cut a cold TLS handshake short. Letting them finish in the background gained nothing:
4.6 and 3.7 s from the last node's listening to the new generation, against 3.7 and 4.3. It was taken out.

## A slow start

We first decided against a small first epoch: it would commit sooner, but only for some producers. The outside check of `9f41682` showed that to be wrong. With the loads even and no
expulsions, the epochs after an outage held 530,000 to 910,000 events in place of 20,000, and took 4 to 9 s in cold code. Faults 6 to 12 s apart aborted most of them.
The two that committed had nothing of one producer, and it gave up.

| option | so |
| --- | --- |
| The controller admits less | Nodes still route the whole backlog after each abort, and that flood stalls cold links. |
| A limit for each node | The first streams use it up, and the rest starve. |
| **A window for each stream, which doubles with each epoch** | Every producer moves in every epoch, and only what fits is routed. |

It applies only after 6 s without an epoch, since an ordinary failover catches up sooner in one step. It grows with ticks and not with commits, so an idle cluster is not left with a small window.
In one pair of runs side by side, without the busy loops, the first commit came about as soon (24.0 s against 24.8). The next five took 8 s against 14, and fresh reads returned 5 s sooner.

A review found that the first version missed each generation's last commit, so an overloaded cluster that was moving partitions could throttle itself. That is mended.
The window is still set only when the generation changes. A single failover that merely loads slowly gets none: one that took 12 s on an overloaded machine began with an epoch of 2.4 million events.

The same check found unmarked reads just after a recovery, when producers were between nodes and nobody held their input. Half an interval from the expulsion had been allowed for that.
It is now two intervals from the end of the recovery, unless the node had drained. That costs up to a second of stale marks in a failover.

## What is left

On `8f432d6`, the longest times without a commit were 34 s under timetable A and 41 s under B, against 56 and 123 s on `44fe15a`. The machines were also faster: a node listened after 3 s, not 5.5.
The control on `71307f6`, which listened after 4.2 s, had 56 s under A. B still failed a drill's time limit, by about 5 s. The logs of its last two minutes show little work thrown away.
A power cut of all costs about 23 s there: 4 to 7 until the last node listens, 3 to found the control group, 5 to elect, 4 to 10 to load, and 2 for the first epoch.
That is cold code, so the next step is the ahead-of-time cache, or a way to hold back the optimising compiler that can be undone.

## Where 30 s go, on machines with two nodes each

Timetable A failed its `dice` drill again on `08b3c330`, with 31 to 43 s without a commit after each power cut of all. We sampled every thread's processor time by the second, and profiled some starts.
There is no one long wait. From the moment that the power is back, the slowest machine is busy throughout, and the cluster needs every machine (R12). Five of the seven also start a node of the second cluster,
the hosts withhold a tenth of the time, and one machine can be three times slower than another.

| step, on the slowest machine | s |
| --- | --- |
| until the node has started | 5 to 12 |
| founding the control group, and electing | 3 to 5 |
| handshakes, the state and the job, until loading begins | 2 to 5 |
| loading some 4 MB, in cold code | 3 to 7 |
| the first epoch, and a producer's finding its way back | 2 to 5 |

In the first 22 s of one such node, the optimising compiler took 26% of its time, the quick one 13%, Java clients 18%, HTTP and Redis 9%, the start 8% and the protocol 7%. Loading took 4%.

For the options below, all nodes were killed and started every 45 s, under A's load without its drills but for Kafka. Each figure is one restart, and the same option differed by up to 15 s.
The first four rows had a flaw: fast machines were killed up to 2 s before slow ones, which so inherited their partitions.

| option | to the first acknowledged batch, s | so |
| --- | --- | --- |
| none | 30, 31 | |
| only the quick compiler | 20; 15 with a class cache | The one large gain, and it doubled the epochs in the first 43 s. It cannot be undone in a running JVM, and halves the workers' speed for good. Left. |
| the optimising compiler's thresholds raised 10 times; 100 times; or its queue used to keep code unprofiled | 21; 19; 25, 28, all with a class cache | The epochs that followed were no faster. Left. |
| an ahead-of-time cache with method profiles | 17, 27 | No better than the class cache. Left. |
| **a class cache**, from a training run | 25, 27 | Kept, as `bin/cache-classes`. The controller stood after 6 to 11 s, against 11 to 16. A start takes a third less processor time. |
| a cache of all classes, with no training | not tried on these machines | A start gained less, and took 110 MB more. Left. |
| **a ration for the Java client that grows with the outage** | 27, 21, 25 | Kept. The old one allowed each client 400 retries a second at each node, so with 80 clients it limited nothing. The threads for clients went from about 25% of a core to 15%. The gain in time is within the noise. |
| **workers that do not yield until reads have first been fresh** | 18, 22, 33 | Kept, on weak evidence. From the first batch to the fifth epoch took a median of 4.4 s, against 5.9. The trial held the priority for 60 s. |

The logs of whole runs showed two more things, and both are mended:

- A sidelined controller handed the lead to a random voter, which was often sidelined too, and passed it on 3 s later. The lead moved five times in 15 s, and each move aborted the epoch. It now goes to a fit voter.
- A controller handed over the lead whenever a starting node took 3 s to reach it, which was seen four times and never helped. It now waits three times as long. A link that really fails one way so costs 6 s more.

**All this did not mend A.** With it, a power cut of all still cost 28 to 33 s without a commit, or more beside a drill, against 33 and 45 s before on some of the same machines. The target is 12 s.
Most of the time belongs to the compilers and to code that is being profiled. A way to run unprofiled code first, and optimise later, would gain the most.
