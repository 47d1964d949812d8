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
