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
