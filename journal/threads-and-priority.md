# Threads, priorities and the collector

Reads must keep p99 under 10 ms while batch work takes every core for part of each epoch, and five nodes may share eight cores.

The protocol thread is the event loop of the prompt lane, so an update's messages cross no thread between nodes. Clients have loops of their
own, which answer reads in place. Bulk lanes are encoded and decoded on a third set. What had to be measured was how far workers should
yield, which collector to use, and whether wake-ups are worth saving.

## Method

Five nodes on cores 0-7 of a 32-core virtual machine (AMD EPYC), and `tidetable bench --scale 0.25 --viewers 1000000 --videos 100000
--warmup 30 --seconds 15` on cores 8-15. The other cores were saturated by unrelated work, and the JIT compiler was still busy. There is one
run a row, so differences under a fifth mean little. "Cores" leaves the compiler out. No run had a wrong answer, and none held the 20 ms for updates.

| workers | collector | client loops | read p50 | read p99 | update p99 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| **low (nice 10)** | **ZGC** | **plain** | 1.3 | 7.3 | 32 | 4.0 |
| the same, with the relief crew | | | 1.5 | 8.8 | 37 | 4.5 |
| low | ZGC | paced | 3.7 | 9.3 | 35 | 4.2 |
| the same, again | | | 3.4 | 8.4 | 31 | 3.9 |
| normal | ZGC | paced | 3.6 | 11.2 | 38 | 4.2 |
| idle class | ZGC | paced | 3.4 | 7.1 | 26 | 4.7 |
| low, two a node in place of four | ZGC | paced | 3.4 | 8.6 | 30 | 4.0 |
| low | G1, 10 ms goal | paced | 3.6 | 9.6 | 34 | 4.2 |
| low, with TLS | ZGC | paced | 4.0 | 11.1 | 38 | 4.8 |

## Priority, first: low, with a relief crew

The first guess was the idle scheduling class, and it does give the best latency. But a safepoint waits for every worker, and an idle one
may not get a core: one safepoint took 936 ms during warm-up, against 271 ms at worst with nice 10, and a node is expelled after 1,500 ms of
silence. At twice this load, workers in the idle class took 408,000 of the million events a second; with nice 10 they took all, though late.

Nice 10 starves too, when other programs want the cores. Yielding then protects nothing, since reads turn stale. So a second crew at normal
priority takes over for five seconds whenever workers get under an eighth of a core each. With 16 busy loops on the servers' cores, at a tenth of Tidewater:

| | events/s, of 200,000 | event to readable, p50 | p99 |
| --- | --- | --- | --- |
| nice 10 alone | 185,000 | 2,261 ms | 4,719 ms |
| with the relief crew | 200,000 | 606 ms | 1,327 ms |

Without the busy loops the relief crew used no measurable time.

## Priority again: the idle class, with few workers

At 1x, nice 10 was not enough. The kernel ticks 250 times a second, and a woken thread waits for the next tick unless the thread in its way is in the idle class.
These were switched on one running cluster, with the requests of 1x and half its events. Each is the range of ten one-second p99s, in milliseconds.

| workers | read | update |
| --- | --- | --- |
| nice 10 | 8.3 to 14.1 | 24 to 92 |
| nice 19 | 8.1 to 12.0 | 20 to 84 |
| nice 10, with slices of 30 ms | 7.5 to 13.5 | 20 to 55 |
| nice 10, compilers too, and slices of 1.5 ms for the network threads | 7.5 to 10.8 | 19 to 26 |
| **idle class** | 6.9 to 8.1 | 17 to 30 |
| idle class, compilers too, and bulk threads at nice 5 | 6.9 to 7.5 | 16 to 24 |

The last row was left, because a thread cannot raise its priority again, and a starved compiler would keep a crowded node slow for good.

The idle class brought back the long safepoints: 90 to 120 ms, several times a minute. A worker that a compiler had displaced was never moved, since the
other nodes' workers kept every core from going idle. With one worker a node, the longest in 30 s at 1x was 24 ms, and epochs were no slower: the free
processor time is their limit, not the number of workers. So three quarters of the cores get a worker, and the spare ones join for a recovery, or when work has waited 200 ms.

On a crowded machine the idle class gets next to nothing, and noticing that from a worker's own times comes too late. So the pool reads `/proc/stat` three times a
second, and stops using the idle class while normal threads leave under a fifth of its cores.

At first it went straight to the relief crew at normal priority. That inverted priorities: an idle worker with a task in hand then got a thousandth of a core, and its JVM's next
pause waited for it. A failover of seven nodes on eight cores showed pauses of 415 and 426 ms, and in an overloaded one two healthy nodes were expelled, probably for this reason.
Now there are three crews. Crowded cores and recoveries go to nice 10, as in the first release, and only its starvation to normal priority. In one more run the pauses were
275 and 320 ms, and the failover no faster (4.9 s against 4.6), so the change rests more on the argument than on the figures.

Generational Shenandoah on huge pages cost the same as ZGC. The parallel collector saved a tenth, with pauses of 70 ms.

## Collector: ZGC

Over the last 25 s, all five nodes together were stopped for 358 ms under G1 (longest 43 ms), and for 2 to 39 ms under ZGC (longest 25 ms in one
run, under 3 ms in the four others). ZGC's long stops are all waits for a thread that is off its core. It costs about 350 MB more a node. Its
default first heap, a 64th of the machine, took a second to commit at start, so the heap starts at 256 MB.

## Pacing the client loops: lost

The client loops are the largest consumer: 1.6 to 1.8 cores for 62,500 requests a second, nearly two thirds of it in the kernel. The guess was that waking
for each request was the cost, so `experiments/paced-io` looks at the sockets only once a millisecond when busy. It saved nothing here, 8% of the
loops' time at twice the load, and added 2 ms to the median read.

A profile shows why: the time is in `send` and `recv`. With 400 connections, each carries a request only every 6 ms, so nearly every request is a packet each way,
and no pause that the service level allows changes that. Only fewer, busier connections will.

## TLS

It adds about a fifth to the cluster's processor time, half of that on the client loops (7 µs a request), and 2 to 3 ms to read p99.

## One steady worker a node, and spares that yield

Five nodes on eight cores had two steady workers each, since their share of six was rounded up. So no core stayed free of workers, which the section above had found to matter.
Their spares ran at nice 10, and were called whenever a checkpoint had waited out a long epoch. They then starved the other nodes' idle workers, which called for relief in turn.
On five full cores, a trace showed half of the workers' time at nice 10 or at normal priority, with timers 40% later than without relief, and epochs no shorter.

These are single runs of 1x on a quiet Turin, 30 or 40 s each, in two sittings. The test for a starved worker was off in all but the first; it ships on.

| steady workers, spares | cores | an epoch's run, ms | update p99 of a usual second | safepoints: sum, longest |
| --- | --- | --- | --- | --- |
| two, nice 10 | 7.3 | 304, and 5 of 31 seconds had stale reads | 22 | 206, 35 |
| two, idle | 6.7 | 248 | 18 | 129, 10 |
| two, idle; second sitting | 6.4 | 249 | 20 | 127, 16 |
| one, nice 10 | 6.6 | 267 | 19 | 83, 9 |
| **one, idle** | 6.2 | 244 | 18 | 53, 6 |
| one, idle, a larger heap and lower compile thresholds | 6.4 | 255, and 3 of 41 seconds stale | 17 | 44, 9 |

The first run's machine also waited most for its host, so part of its distance from the second is the host's.

One more run changed the other threads' scheduling every five seconds, eight times round. Each figure is the median and the ninth decile of 32 one-second update p99s.

| | ms |
| --- | --- |
| as shipped | 17.8, 23.1 |
| slices of 1.5 ms for the protocol, client and journal threads | 17.9, 21.9 |
| batch class and slices of 12 ms for compilers, collector, bulk links and files | 19.3, 24.9 |
| the same at nice 5 | 18.8, 23.0 |
| compilers in the idle class | 17.1, 19.9 |
| compilers, bulk links and files in the idle class | 16.5, 20.5 |

The last two gain about a millisecond. They are still left out: without privileges there is no way back, and a crowded node would never compile again.

Also tried, in mixed clusters with one setting a node: no on-stack replacement, or a far higher threshold for it, halved the compilers' time after the warm-up on crowded cores and changed nothing on quiet ones.
No uncommon traps cost workers 15%. G1 on huge pages, and less inlining, changed nothing.

Two small cuts in the protocol thread went in with this, and were not measured apart. The pause meter no longer opens a file and reads the thread's clock fifty times a second, which was 3% of the thread.
And a commit no longer files all its request ids at once, which was a quarter of the longest task.

## Relief that starved the next node

At 1x most bad seconds began with a burst of compiling, at the load's first checkpoints or the store's first compaction. A trace of the scheduler showed an idle worker waiting behind one compiler thread for up to 144 ms, while other cores stood idle.
Its node then called all its workers at nice 10, which displaced the next node's idle worker, and so on round the machine. The disk was not the limit.

These are runs of 60 s at 1x on one quiet virtual machine a group, with 6.3 to 6.8 cores in use. Single runs show only large differences.

| option | held | update p99, ms | so |
| --- | --- | --- | --- |
| as it was | no, with 1% stale | 26.8 | |
| no relief for a starved worker | yes | 19.5 | It shows the cause, but a worker may then starve for good. |
| that, with rounds of 4 ms; two commits an interval; all code optimised; or one worker | no, each | | Two commits took 7.4 cores. |
| **relief by the steady workers only, which ends at the same moment on all nodes** | one of two | 23.7, 18.7 | Kept. |
| that, and [moving a displaced worker to a free core](../experiments/moving-workers) | neither of two | 28.9, 25.1 | Dropped. |
| **that, and a heap that may grow to 2 GB in place of 1** | both of two | 19.2, 16.8 | Kept. Pauses of the JVMs fell from 280 to 120. It costs a gigabyte a node, so the aim for memory is missed. |

Three more changes followed from the same traces, and were not measured apart. Relief waits for four starved samples in a row, which outlasts a burst of compiling. The store's bookkeeping is kept from the optimising compiler.
And a client sends updates with the step that takes them, a millisecond sooner, for some more packets. A trial of pinning threads to cores was drowned by other work on the machine.

`bench` caused one burst itself: its first request for the nodes' costs came at the first timed second, and ran cold code. It now asks once during the warm-up too.

A later profile of all three kinds of thread was as flat as before. The largest entries were workers' cache misses on rows (18% of their time), and the kernel's sends (36% of the client loops).
