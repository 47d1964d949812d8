# Reads and updates on full cores

## The problem

Five nodes on eight cores lack about one core at 2x Tidewater, and reads and updates take three of the eight. [An earlier page](cheap-requests.md) had found that this cost goes by the packet.
All figures here are from a virtual AMD EPYC Turin with Linux 7.3, whose other cores were overloaded by builds.

## Counts

These are from one run of `4ed97a610` at 2x, with 400,000 reads and 100,000 updates a second.

| a second | client loops | protocol threads | journal threads | the mover |
| --- | --- | --- | --- | --- |
| cores | 1.72 | 1.15 | 0.20 | 0.12 |
| of those, in the kernel's sends | 0.61 | 0.10 | | |
| in its receives and polls | 0.24 | 0.08 | | |
| times that a thread got a core | 6,800 | 8,300 | 4,100 | 2,400 |

All sockets together sent 174,000 TCP segments a second, of which 11,600 were bare acknowledgements. The journals synced 1,030 times a second, for 830 commit groups.

## The kernel's floor

[A bare server in C](../experiments/request-turns) had 80 connections, each with a packet of 300 bytes every 5 ms, and answered each with 1,200 bytes. A thread of the idle class spoilt its caches between its turns, as a worker does. The variants took turns, four times round.

| the server | µs for a packet and its answer |
| --- | --- |
| epoll, `recv` and `send`, with a turn each millisecond | 11.7, 14.5, 13.3, 11.7 |
| Reno in place of BBR | 11.5, 15.9, 12.6, 12.2 |
| **io_uring,** with one call for a turn's receives and one for its sends | 12.0, 13.6, 11.2, 13.0 |
| a turn every 2 ms | 13.0, 12.2, 9.7, 10.2 |
| a client that is not woken by answers | 12.0, 12.6, 10.9, 10.7 |

So the node's 0.85 cores in the kernel, for 77,000 answers, are what any server would pay. Entering the kernel is not the cost, and io_uring was not built.
A quarter of the time is the interrupt that wakes the client. Most of the rest is cache misses on the two sockets, since on loopback the sender also does the receiver's work.

## What was removed

| change | alone | how it was measured |
| --- | --- | --- |
| **A batch of reads keeps its partitions in an `Object[]`.** | 366, 364 and 377 ns a read became 164, 170 and 160. | A copy of that loop and the next, with 820 partitions and spoilt caches. The variants took turns. |
| **The mover calls Linux through constant handles.** It had looked each function up in a map, and called it with boxed arguments. | A move took 14.4, 11.9 and 12.9 µs, and now takes 7.3, 6.4 and 8.0. | The two builds in turn, with spoilt caches. |

The first was the largest entry of the client loops outside the kernel: 0.12 cores at 1.75x, in a loop of three lines. Java checks each store into an array against the array's type. For an array of an interface type that check took 55 ns even from the cache, and the misses of one read no longer overlapped with those of the next.
[An earlier page](read-path.md#wrong-guesses) had seen the check, and had moved it to a loop of its own. A flat array of the partitions would give 40 ns more, but each view would have to keep a second array right.

In the profiles of two clusters, at 1.75x and with the requests of 1.5x, that loop fell from 0.119 cores to 0.014, and the moves from 0.050 to 0.014.
Whole runs at 2x on a quiet machine could barely show it. Two of each build had client loops of 2.06 and 2.01 cores before, and 2.00 and 1.98 after.

## Spending latency

What is left goes by the packet and the wake-up, so each further saving is paid for in latency. [Six variants](../experiments/request-turns) took turns of 4 s in one cluster at 2x, with 4 million viewers, on a machine that ran nothing else. No answer was wrong.
The table has the four runs whose host withheld no cores. In two others it withheld up to a core, and the cluster fell 30 to 40 s behind in all variants. A p99 is that of the median second.

| variant | client loops, cores | idle cores | read p99, ms | update p99, ms |
| --- | --- | --- | --- | --- |
| as it was | 2.06, 2.00, 2.01, 1.98 | 0.10, 0.36, 0.31, 0.36 | 7.4, 7.2, 7.1, 7.3 | 17.7, 16.6, 16.3, 17.3 |
| **reads are held for 6 ms, not 5** | 1.94, 1.83, 1.76, 1.82 | 0.12, 0.45, 0.63, 0.51 | 8.3, 8.0, 8.0, 8.1 | 17.2, 16.6, 14.8, 15.5 |
| a client loop's turns are 1.5 ms apart, not 1 | 2.05, 1.86, 1.97, 1.89 | 0.14, 0.41, 0.45, 0.40 | 7.8, 7.7, 7.6, 7.8 | 18.8, 16.2, 16.1, 17.2 |
| that, with a turn 0.5 ms before each commit group | 1.94, 1.84, 1.91, 1.98 | 0.11, 0.43, 0.24, 0.30 | 7.8, 7.6, 7.7, 7.9 | 17.3, 16.2, 16.2, 18.9 |
| the protocol and journal threads may also use the unclaimed cores | 2.06, 1.87, 1.93, 2.01 | 0.10, 0.29, 0.21, 0.29 | 7.0, 6.9, 6.9, 7.0 | 16.5, 15.2, 15.7, 15.6 |
| they use only those cores | 2.18, 2.00, 2.00, 2.06 | 0.18, 0.54, 0.51, 0.54 | 7.8, 6.8, 6.8, 6.9 | 38.9, 28.4, 29.1, 34.3 |

**The 6 ms were kept.** They save 0.12 to 0.25 cores for 0.8 ms of read p99, and updates are no slower. Three earlier pages had turned them down, when they saved 0.06 to 0.09 cores and the margin seemed worth more. At 2x the idle cores are the smaller margin.
The cost falls on every load at which nodes gather, also one that leaves a fifth of the cores idle. A node could ask for the sixth millisecond only while its cores are full, but that is a new message. The variants also came in a fixed order, and this one followed the worst.

Letting the protocol and journal threads use the unclaimed cores is a real trade. It gives 0.6 to 1.7 ms of update p99, and those threads take 0.12 cores more. It was not taken, since a run that lacks cores falls behind for good. It is the next thing to try if updates miss their limit while cores are idle.

## The tail of updates

A commit group took 2.1 ms at the median from its appends to its last answer, 5.5 at the ninth decile and 10.5 at the p99. An update waits 6 ms on average before that, and 10 at most.
Of the groups that took over 6 ms, the longest wait was a task of some protocol thread for 48%, a sync for 31% and a turn of a client loop for 19%. Those over 12 ms mostly met a commit, when all five protocol threads run several tasks of 2 to 5 ms. No single task stands out.

One crowded run tried three more variants, in four turns each. Its noise was as large as their effects, so none was kept.

| variant | the groups' p99 in each turn, ms | so |
| --- | --- | --- |
| as it was | 19, 24, 11, 16; and 7 to 17 in the variants that should not differ | |
| the protocol thread has a slice of 0.4 ms, and so goes before the client loop when it wakes | 8, 6, 9, 7 | It looked like a large gain, but all threads took less time in those turns. |
| batches of events wait for the protocol thread's next ordinary task, and a slice of tasks never grows | 8, 11, 23, 7 | The batches' checks took 0.054 cores against 0.067 in another run. |
| the mover looks every 4 ms, not 2 | 7, 11, 10, 11 | It saves 0.03 cores. Its cost to epochs was not measured. |

Two more runs at 2x tried those three on a machine that ran nothing else. Its host was slower, and both runs fell behind. **The short slice gained nothing there:** update p99 was 20.9, 21.9, 48.9 and 35.3 ms with it, and 21.2, 18.7, 36.9 and 34.8 without. The lazy batches saved no time, and the slower mover saved 0.05 to 0.07 cores of its own, but the workers got no more time.

## What stands in the way

The changes here save about 0.3 cores at 2x, of the 1.9 by which requests exceed their limit. That limit allowed 10 µs for a packet and nothing for Netty, where this machine takes 12 and 3.
Half of the protocol threads' time, and all of the journals', goes by the commit group, whose length the limit on updates sets. The other half is the epochs' bookkeeping, which is spread over dozens of steps.
