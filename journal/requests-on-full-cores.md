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

A server of thirty lines of C had 80 connections, each with a packet of 300 bytes every 5 ms, and answered each with 1,200 bytes. A thread of the idle class spoilt its caches between its turns, as a worker does. The variants took turns, four times round.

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
