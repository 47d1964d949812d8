# A rehearsal for idle nodes

## The problem

Five [cold nodes](cold-nodes.md) on eight cores have about 60 s of compiling before them. If 1x comes first, the compilers and the slow code fill the cores, and reads are stale until the compilers are done.

## The choices

| question | chosen | the others |
| --- | --- | --- |
| Which job? | A built-in stand-in. | The user's job in its own class loader would have its folds compiled too. But a fold that hangs on a made-up record cannot be stopped, and one that prints or keeps a static cache would show the rehearsal. |
| What runs it? | Three real incarnations in the node's process, with sockets on loopback, unsynced files and a control log in memory. | The engine alone would leave the links, the update log and the client loops cold. |
| Does the node wait for it? | No. It begins once the node has been idle for ten seconds, and ends at real work. | Holding back `/readyz` would turn some seconds of stale reads into half a minute without any answer. |
| How hard does it push? | A step every 2 ms, unless all compiler threads are busy. | Without that pause, the made-up load took 1.8 of two cores, and left the optimising compiler 0.2. |

The first version had epochs of 75 ms and 3,200 steps. It took 65 s on five nodes, and a third of that time went to the scratch nodes' protocol threads. With epochs of 250 ms and 2,000 steps it takes 24 s.

## What it gains

Five nodes shared eight cores of a virtual AMD EPYC, whose other cores were busy. They rehearsed, 1.3 million rows were loaded, and 1x began at once. The answers were not checked.

| | one run |
| --- | --- |
| reads were stale | from the 2nd to the 5th second: 3.9 seconds' worth |
| update p99 of the first six seconds, ms | 395, 354, 64, 61, 44, 22 |
| the optimising compilers in the first 15 s | 15 s of processor time |

So the target of 5 s is just met, **but only for a cluster that was idle for about 40 s.** [Earlier runs](cold-nodes.md#results) without a rehearsal, on another processor, were fresh after 12 and 13 s.

The load generator is a JVM too, and this run's generator had been warmed by an earlier run in the same process. A cold one on four cores sent its requests over a second late for 6 to 12 s. The nodes then have less to do, and one such run showed no stale read at all. That is no result.

## What it costs

- The rehearsal takes about 35 s of processor time on each node.
- The compiler has then seen two jobs, so it inlines less of the real one. `EngineBenchmark` ran twice on one core at once, in a JVM that had rehearsed and in one that had not. Owners took 551 ns an event against 541, and standbys 283 against 271. The least figures differed by 8 and 11%. Two trials on separate busy cores showed about 40% at the median, but 1% in one pair of least figures, so they mostly show the cores. A deploy presumably has the same effect, which was not measured.

## What is left

About 130 places in a node's compiled code meet a new branch or class in the first 20 s of the real job, and are compiled again. The engine makes a codec for each shape of record, so those of the real job are always new, as are its folds.
A rehearsal has no TLS, Kafka, timers, windows or outputs.
[A patch](../experiments/rehearsed-ports) adds HTTP and Redis reads.

The timed run came before the rule of ten idle seconds. The final code was seen to rehearse on one node of a real cluster, but its cores were busy, so that build did not ask for idle ones.

## What to do next

1. Time a cold start with and without a rehearsal, in turn, on an idle machine and with a warm generator. The one control so far is void, because other work took the generator's cores. Its reads were stale for over 27 s, so a slower cold start without a rehearsal is not ruled out. That build rested longer in the heap's growth than the final one.
2. Time 2x after a rehearsal. If the less specialised code costs over a few percent, have the rehearsal leave out the engine's steps for each record.
3. Time a restart on shared cores with the final build. The heap's rest of three quarters has not been timed. If reads are still stale, confine a starting node's compilers to one core until it owns partitions.
4. These targets have no figure newer than [the earlier ones](cold-nodes.md#results): a first query, export or backup beside 1x; all reads [through HTTP or Redis](cheap-requests.md#redis-and-http-beside-the-main-job); [2 million events a second from Kafka](kafka-reading-cost.md); and an overload.

Two profiles of one node, on two busy cores, show where to look:

| work | where its processor time goes |
| --- | --- |
| an HTTP read, without its second hop | 29% in the kernel's send, and 14% in receiving and polling. Parsing the request, writing the row and finding the row take 4 to 6% each. No other step stands out. |
| a ranked top 100 on 820 partitions, which took 6 to 10 ms | About 2 ms go to the search, of which three quarters look up hinted rows one at a time. The search could start from the hundredth best of the partitions' bounds, and fetch the rows in batches. |
