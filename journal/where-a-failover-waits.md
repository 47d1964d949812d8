# Where a failover waits

This follows [failover-in-one-step.md](failover-in-one-step.md), which left several delays unexplained. We logged every message's wall time, processor time and wait for a core, and each kind of thread's processor time by the second.
Seven nodes and the load, at a twentieth of Tidewater, shared one virtual machine with eight hardware threads. They kept six of those busy before any fault, and the machines' speed changed by a factor of two with their neighbours.
So each figure is from one run, and only large differences count.

## The unexplained delays

| seen | cause | now |
| --- | --- | --- |
| Two seconds without a controller | A split vote. Followers had no connections to each other, so the first candidate's requests took 120 to 170 ms, handshakes included. Turns were 60 ms apart, so three stood in one term, and all then waited 530 ms for Ratis's timer. | Voters keep connections open, and turns are 250 ms apart. |
| 150 ms more after the election | We looked whether the leader was ready when its first entry was applied. Ratis says so just afterwards, and the next look came up to 250 ms later. | Its own notice wakes us. |
| Three records before any partition had an owner | The new controller waited for everybody's heartbeat, which only a restart of all needs. | A controller that was a member takes over, expels and assigns in one record. |
| Some nodes started their logs 150 ms or more after the rest | The controller's own node followed the record before it had been sent to the members whose names come later. | It is sent first. |
| Seconds to start logs beside a slow node | The wait for a former owner had a limit of one second, but nothing looked at that limit until the next decision. We found this by reading, and did not trace it. | Each beat looks. |
| Tasks of 40 ms took 100 to 500 | They waited for a core. | See the compilers. |

The single record had a price, which one seed in 2,500 showed. A new controller gave places to a machine that was lost but not yet known to be silent, and then blamed the links to it on their healthy ends, itself included, for ever.
A member that has not been heard yet now takes such blame first.

## The first epoch runs while the segments start

Starting segments and running the first epoch each took 400 to 900 ms, one after the other. But an epoch needs only the rows and the logs' tails. It is its commit that needs the segments (R8).

| try | so |
| --- | --- |
| Open as soon as every partition has a trio | Five seeds of 300 broke P6. An update that waited for its segment had arrived before the tick, and missed the epoch. |
| Only after a loss, when no epoch counts as fresh | Right, and the time from the expulsion to the commit went from 1.5 or 1.6 s to 1.1 on the same machines. Planned moves still held the tick up for about 250 ms each. |
| **A term takes updates behind its tail, and the activation counts as a fourth sync** | Nothing waits for the record but acknowledgements and the commit. An owner begins the epoch once all its logs take updates. |

A founding cluster then ticked before most members had joined, and two seeds dated epoch 1 in 1970. The first epoch now waits for a majority's clocks.

## The compilers

For eight seconds after a death the optimising compilers took two to four of the eight threads. One node compiled 400 methods again or anew, and by size half of that was code that runs once a partition or an epoch.
The costs are from five nodes of one cluster with different options, twice.

| option | longest gap | steady cost | so |
| --- | --- | --- | --- |
| none | 2.1 to 2.3 s | | |
| only the quick compiler | 1.0 s | workers twice | It shows the cause. |
| no speculation on branches (`PerMethodTrapLimit=0`), alone | 3.7 s | workers 9% | The compiler had more to do, on the slowest machine. |
| the same, with `core` kept from the optimising compiler | 2.5 s, with one node stalled; 1.0 s without type profiles too | workers 17 to 31%; 27 to 42% | It settles within 4 s, but costs too much. |
| the same, with only the engine, the job and the JDK optimised | 0.9 s | not measured | The best failover, but it has the cost of the row above, and slower client loops too. |
| both compilers at nice 19 | 2.2 s | | No gain: discarded code waits in the interpreter for the quick one. |
| **per-partition code kept from the optimising compiler** | no clear change | workers 5%, within the noise | That compiler's total fell from 19 s a node to 15. |
| **only that compiler at nice 10** | 1.5 s, beside 1.3 without | not measured | In that pair the worst second's read p99 was 58 ms against 141, and a restart of all gained 0.7 s twice. Under lasting overload it will take longer to warm up. |

A file of compiler directives is the documented way to exclude code, but `node.options` cannot name a file beside itself. A limit of no nodes has the same effect on a method, and still lets hot code inline it.

## A restart of all

Five idle nodes were back in 5 s, and the same five under a small load in 17. So most of the time goes to what the load sets off. Of the processor time of one two-core machine's first 16 s, the optimising compiler took 31%, the quick one 15%,
clients 12%, the replay 12%, the start itself 10% and the protocol 8%. The network's tunnel took about a third of each machine besides.

| change | so |
| --- | --- |
| Loads of unserved partitions run at normal priority | They ran at nice 10, behind the compilers. Not measured alone. |
| The Java client rations retries at a node that serves nothing | Client threads had taken a quarter of a node's time, to refuse the same piled-up calls three times a second. They are still busy until the node has joined, with handshakes and new calls. |
| Class loading and the linking of lambdas are kept from the optimising compiler | By size that was half of its output during an idle start. With the row above, seven machines took 14, 17 and 19 s, against 20. |
| That compiler at nice 10 | 10.0 and 12.6 s against 10.7 and 13.3, in turn, with seven nodes on two cores each of two larger machines. |
| The ahead-of-time cache of Java 25, trained on 30 s of a node's life | 9.0 and 11.0 s in those same turns. Left: it gains a tenth, and needs a training run and a file of 54 MB for each build and JDK. |
| A class-data archive | 5.5 s against 6.3, idle. Left for the same reason. |

## A node with 8 GB

Without standbys, each of 15 heirs loaded 515 MB or twice that. It took 3.7 s on the fastest and 14.5 s on the slowest, of which two thirds was the checkpoint. Merely touching 300 MB of new memory took 1.1 to 2.2 s on those machines,
and the same load has taken 0.5 s elsewhere. With standbys, the first epoch took 1.7 s on heirs that had never owned a partition.

In both runs all input later stood still for over 20 s during the repair, while epochs and updates went on. The heirs' limit of 5 GiB left 1.9 GB beside the heap, and a base checkpoint pins the old version of each row that changes meanwhile.
Heirs logged that memory was short, so we take that for the cause, but we did not see the status at that moment. A standby of 500 MB was also built and dropped every five seconds, being larger than the gap between the two levels. One that would not fit is no longer built.

## A standby that had left

A standby answers an account's reads from its copy of the log. One that was moved out of the trio, and had not heard so, lacked the next term's updates for up to 700 ms and did not mark its answers.
`FormerStandbyTest` showed it. A new term already waited for a former owner to hear of it, and now waits for every member that leaves.

## Redis reads behind a paused owner

They still wait for up to two intervals if an owner stops between its prepare and the commit. The gateway could go on sooner if that owner were sure to hold back its own answers when it wakes. It would have to do so after a fixed silence,
and heartbeats are 100 ms apart, so the wait would still be 200 ms or more, and the target of 50 would still be missed. Not built.

## Deaths at a twentieth of Tidewater, with the load on the same processors

    bin/tidetable scenario dead-node --server-cores 0-7 --scale 0.05 --viewers 1000000 --videos 250000 --seconds 32

Each scenario ran once on each of three virtual machines, where seven nodes **and the load** shared all eight processors. That is a twentieth of Tidewater, and not peak load.
The machines differed widely: before the fault, read p99 was 3 to 13 ms on the fastest and 18 to 32 on the slowest. Misses are in bold.

| | longest time without a new epoch, s | its target | reads of all keys, p99 of the worst second, ms | three copies exist again, s |
| --- | --- | --- | --- | --- |
| `dead-node` | 1.3, **1.9**, 1.4 | 1.5 | **54**, **156**, **78** | 6, 13, 4 |
| `dead-controller` | 1.9, **2.1**, 1.2 | 2 | **57**, **107**, 36 | 7, 10, 4 |
| `paused-node` | **3.1**, **2.2**, 1.4 | 2 | **73**, **169**, 30 | 25, 26, 20 |
| `paused-controller` | **4.0**, **5.1**, 1.8 | 2 | **778**, **569**, **101** | 22, 25, 23 |
| `dead-pair` | 2.5, 2.4, 1.8 | 3 | 1,507, 1,516, 1,139 | 12, 18, 11 |

The target for reads is 50 ms when one node is lost, and the one for copies is 120 s. **Only the fastest machine met every target for epochs.**
When two nodes die, some partitions lose their standby too, and are loaded from disk while their reads wait.

## Slow nodes on the slowest of those machines

These are single runs on the slowest of the machines above, at the same load, which missed its p99s before the fault too. **Both miss their targets**, which are reads that hold p99 throughout and updates that hold it again within 10 s.

| | `stuttering-node` | [`slow-node`](plots/slow-node.svg) |
| --- | --- | --- |
| passed over after | 14 s | 4.4 s |
| longest time without a new epoch | 2.0 s | 2.1 s |
| read p99 of a second: usual before the fault, and the worst | 43, 279 ms | 11, 73 ms |

## Resizing at a twentieth of Tidewater

| | `resize` | [`rolling-restart`](plots/rolling-restart.svg) |
| --- | --- | --- |
| `--seconds` | 70 | 120 |
| steps | even 37 s after two were added; drained and retired in 19 s | about 20 s a node |
| longest time without a new epoch | 1.3 s | 1.3 s |
| reads marked stale | **18%** | **6.5%** |
| update p99 (limit: 20 ms) | **144 ms** | **109 ms** |

These are single runs on the machines and at the load of [dead nodes](#deaths-at-a-twentieth-of-tidewater-with-the-load-on-the-same-processors). Reads turn stale on and off while partitions move.

## Pauses, overload and bulk work on machines with eight processors

    taskset -c 6-7 bin/tidetable scenario pauses --server-cores 0-5 --scale 0.375 --warmup 50 --viewers 1000000 --videos 250000 --readers 8 --moderators 4

These ran on virtual machines with eight processors: six for five nodes, and two for the load. So 0.375x is half of Tidewater for each core, but with an eighth of the rows and far fewer clients, which costs the nodes less.
The machines' speed changed by half from run to run. Each figure is one run. No answer was wrong, and no read was old and unmarked. Misses are in bold.

| `pauses` | `commits-per-interval` | stale reads (target: under 1%) | tick to commit, median | cores | disk bytes an event |
| --- | --- | --- | --- | --- | --- |
| 0.375x | 1 | 0.11%, 0.63% | 161, 188 ms | 3.4, 3.8 | 104, 105 |
| 0.375x | 2 | 0 | 93 ms | 3.4 | 120 |
| 0.2x | 1 | 0.22% | 134 ms | 3.1 | 125 |
| 0.2x | 2 | 0, 0 | 89, 99 ms | 3.4, 3.4 | 166, 169 |

The target of 120 ms from tick to commit is for all of Tidewater. **The default misses it even at these loads.**

| `bulk` | | rate | stale reads (target: none) | read p99 (target: 10 ms) |
| --- | --- | --- | --- | --- |
| beside 0.2x, three runs | ingest | 510,000 to 580,000 events/s | **0.05%, 0.09%, 0.14%** | **13 to 18 ms** |
| | import | 87 to 97 MB/s | 0, 0, **0.33%** | **12 to 30 ms** |
| | scans | 50 to 83 MB/s | 0, 0, **3.8%** | 8 ms, 9 ms, **stale** |
| beside 0.375x | ingest | 270,000 events/s | **1.4%** | **stale** |
| | import | 45 MB/s | 0 | **37 ms** |
| | scans | 32 MB/s | **4.8%** | **stale** |

In `overload`, 12 million events a second are offered for two minutes, beside the requests of 0.05x. The load's senders were kept to one core, and its readers to the other.

| `overload`, by ten seconds | Tidetable, two runs | last release |
| --- | --- | --- |
| events a second in the first ten | **1.7 million** | 1.6 million |
| and in the others | 2.1 to 3.2 million; **1.5** to 4.0 million | 0.3 to 0.9 million until 40 s, and then 3.8 to 4.5 million |
| the least and the most that a stream got, of the mean | **0.06 to 2.29; 0.09 to 2.24** | one got nothing for 120 s, which ended the run |
| read p99, stale reads counted as served (target: 10 ms) | **28 and 22 ms** | |
| the largest node's memory | 2.1 GB | |

So **throughput does not stay within 90% of its best**, and is about a third below the last release's once that has settled. Standbys take a quarter of the workers' time, and epochs are smaller.
The uneven shares were probably the load's own, whose client shared one core with 20 senders. With three cores for the load and five for the nodes, streams got 0.71 to 1.14 of the mean,
the cluster took 1.3 million events a second and then 2.3 to 4.0 million, and read p99 was **44 ms**. No node was expelled or passed over in the three runs.
With `--memory-limit 1536MiB`, a minute of it took the largest node to 1,464 MiB.
