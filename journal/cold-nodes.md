# Cold nodes

## The problem

When 1x met five cold nodes on eight cores, reads were stale for 24 to 26 s. Each node's optimising compiler had 23 to 26 s of work, at a lower priority than the workers that waited for it. The heap grew and moved to huge pages just then, and small epochs paid their fixed cost in cold code.

## The changes

Each figure is one run of `cfb39775`, with full load from the first second. No change helps much alone.

| change | seconds with stale reads |
| --- | --- |
| none | 26, 24 |
| only the compiler at normal priority | 26 |
| only a heap that is touched beforehand | 23 |
| only limits on inlining | all 25 of the run |
| the limits and the heap | 15 |
| and long epochs while the cluster is behind | 12 |
| and the compiler at normal priority | 11, 10 |

### Inlining

The engine alone (`EngineBenchmark` and `WindowBenchmark`), with three variants side by side on a busy machine:

| options | bytecode that the compiler took in, KB | Tidewater, least ns an event | the example with windows, ns an event |
| --- | --- | --- | --- |
| the JVM's own | 735 to 747 | 450, 435 | 2,141 to 2,189 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 378 to 392 | 496, 460 | 2,059 to 2,140 |
| and `MaxInlineLevel=8` | 375 | 491 | 2,149 to 2,243 |
| 160 and 1500 | 518 | 437, in the second run | |

So half of the compiler's time costs Tidewater's workers 6 to 10%, and the other job nothing. A limit on the depth saved nothing more. Tighter limits save two thirds, but need a list of fifty methods to inline all the same, which would rot.

### The heap

`-Xms` with `AlwaysPreTouch` would have to be chosen by each launcher, before the settings are read. So the node grows its own heap, by holding arrays until the collector has committed enough. Those arrays must not count as live memory, or the node would drop its standbys as it starts.

`memory-limit` alone does not tell a busy node from a test's, since both default to a share of the machine. The number of partitions does, so a node takes 512 KiB for each. Nodes without the optimising compiler, named jobs and `dev` take nothing.

At full speed this took a core for 2.5 s. A restarted node then held up the workers of the four that shared its cores, and cost 0.6 s of stale reads. It now rests for half of the time.

### The compiler's priority

A thread cannot raise its priority again. A fixed delay after the start would leave a node that idles first as slow as before. So the compiler begins to yield once the workers have been busy for 30 s.

### Long epochs

Epochs of five million events ran twice as fast for each event as those of one million. But [a fault aborts an epoch](restart-of-all.md#a-slow-start), and recurring faults once aborted all the long ones.
One rule now serves both: while input waits, an epoch may take a quarter of the time since the last fault, from one interval to four. It replaces the count of epochs after which an overload was called lasting.

## Results

These runs of `993bf0c2`, with all four changes and [the beat](the-beat.md), had five nodes on eight cores and the load on eight more. Another cluster's answers were being checked on the machine's other cores. Their own answers were not checked.

| run | result | target |
| --- | --- | --- |
| 1x at once on 1.3 million rows, twice | Fresh after **13 and 12 s**. `cfb39775` was stale for all 28 s of its run, and committed 0.7 million events a second. | 5 s |
| the same on a crowded host, with a node killed at 23 s | **Stale for all 42 s** | |
| 6 million events a second for 60 s, on 11 million rows, with the requests of 2x | It committed 5.2 to 6.1 million. Update p99 by the second was **27 to 108 ms, and about 45 at the median**. | 4 million; 40 ms |
| a ranked top 100 beside 1x | No read was stale. The first took **2.3 s**, and later ones **19 ms** on 1.2 million viewers and **11 ms** on 100,000 videos. | 2 s; 10 ms |

A first run on a busy machine was fresh after 5 s. That was no result: its load generator had three cores, and sent most reads seconds late.

On that busy machine, with 11 million rows at 1x, a first ranked query, filters, an export of 25 s and a first backup of 23 s made no read stale. Reads were stale for 0.24 s beside an unranked query, in a second when updates stalled too.
The first ranked query took 3.1 s, and as long on 4 million rows, so its time is that of cold code. Other queries took 0.5 to 1.2 s.

### A restarted node

In two runs at 1x on that machine, a kill cost 0.5 and 0.1 s of stale reads, and the node's start another 0.6 and 1.6 s. The target is 0.5 s in all.

**We expected the return of its partitions to be the cause, and it is not.** A trace of every epoch showed 250 partitions moving each 750 ms, while epochs took 110 to 300 ms. So the pace of moves was left alone.
The late epochs came before the first move, while the new process took two of the eight shared cores to start. By then the other nodes' workers had begun to yield again, which they do 7 s after a recovery.

A trial kept the workers from yielding while a lost node is awaited, for 20 s at most. In two runs the node's start then cost 0 and 0.1 s of stale reads, and the kill 0.2 and 0.7 s. The control's load generator fell seconds behind, so that run is void.
The trial is not in the product. Workers that do not yield raise update p99, so it would lengthen the lapse after every death, also where no node shares the cores. That cost is not measured. [The patch](../experiments/no-yielding-in-a-restart) is kept.

### A slow start gains nothing

The return of the partitions was suspected once more. So [a patch](../experiments/slow-start) let a cold node take over eight partitions at first, and a quarter more in each round.
One cluster at 1x on 1.3 million rows had the same node killed every 44 s, and started 2 s later. It ran on a virtual AMD EPYC whose other cores were busy, and its answers were not checked.

| the new process | slow start | seconds' worth of stale reads: at the kill, afterwards | cores that the four others used |
| --- | --- | --- | --- |
| shares the eight cores, and does not grow its heap beforehand | yes | 0.6, 0.6 | 4.7 to 5.8 |
| has two other cores | yes | 0, 0.55 | 5.5 to 6.8 |
| has two other cores | no | 0.05, 0.35 | 4.5 to 7.1 |
| shares the eight cores, and rests for half of its heap's growth | no | 0, 0 | 4.5 to 5.2 |

A first kill is left out: the cluster was still behind from its cold start, and stayed stale for 20 s more. The other rows are one kill each, and show no gain from the slow start. The last column mostly shows the host's speed at that moment. The patch is not in the product.

Two earlier runs on shared cores had **9.5 and 15 seconds' worth,** nearly all before the first move. The new process then took 2 to 3 cores for 12 s, and the others' workers got 1.3 of the 1.9 that they needed.
Its largest part was the heap, at 0.6 to 0.9 cores. The rest between two steps had counted only the allocation, and not the move to huge pages, which another thread made and which takes most of the time.
Now a step includes that move, and the node takes a quarter of a core for it while workers on its machine are busy. Loading classes and compiling still take about 1.5 cores for 15 s.

### What is left

An idle node now [rehearses](rehearsal.md). A cluster that meets its load at once, as after a restart of all nodes, is as slow as before.

### The options and other jobs

`experiments/paired-engines` ran with the node's options, and without the limits and lists for inlining, side by side on two busy cores. The figures are ns an event, owner and standby together.

| load | with the node's options | without |
| --- | --- | --- |
| Tidewater | 909, 723 | 1,100, 954 |
| Tidewater with outputs | 1,565, 1,415 | 1,689, 1,563 |
| `trending` | 2,152, 2,476 | 2,870, 2,594 |
| `sessions`, in event time: median and range of six | 10,400; 8,300 to 17,400 | 10,100; 7,700 to 15,500 |

So the options cost no other job more than the noise. `dev` does not use them, and does not rehearse. On two busy cores it served after 4.9 and 4.7 s, in 165 MB.
