# What a request costs, and what is left to cut

## The problem

At 2x Tidewater, reads and updates took 3.5 of the eight cores on an idle AMD machine: 2.25 in the client loops, and 1.25 in the protocol and journal threads. An estimate had put the floor at 1.5.

The figures here are from a virtual Intel Emerald Rapids whose other cores were busy. The same requests take about 2.1 cores there. Its speed varied by a fifth within a run, so variants took turns in one running cluster.

## Counts

Five nodes had 300,000 reads, 75,000 updates and 1.5 million events a second, from 64 readers and 16 moderators. The build was `a7419581`.

| a second | client loops | protocol threads | journal threads |
| --- | --- | --- | --- |
| cores | 1.19 | 0.70 | 0.09 |
| reads of a socket | 92,500 | 7,900 | |
| writes to a socket | 68,100 | 7,200 | |
| syncs | | | 900 |
| times that a thread got a core | 6,400 | 7,600 | 3,900 |

All sockets together sent 187,000 TCP segments a second. So a request has a quarter of a socket's read, a fifth of a write, and a twentieth of a wake-up.

| client loops | share | protocol threads | share |
| --- | --- | --- | --- |
| writes, in the kernel | 27% | not for requests: batches of events, lineage, heartbeats, epochs | 42% |
| reads and polling, in the kernel | 16% | the commit groups' messages and wake-ups | 36% |
| bare TCP acknowledgements, sent from within reads | 6% | checking and logging updates | 14% |
| finding and packing rows | 20% | | |
| Netty | 11% | | |
| sleeping and waking | 4% | | |

Most leads had been followed already. A read makes no object and is looked up once, in a batch. An owner sends one append to each peer for each commit group. An update crosses threads only as part of its group.
**Three fifths of a client loop go by the packet, and the number of packets is set by the latency that is allowed.** Each of 320 readers' connections needs a packet each way every 5 ms.

## Fewer packets and wake-ups

One cluster on six cores had the requests of 2x and a million events a second. It changed its variant every 3 s, five times round ([the patch](../experiments/request-switches)). The figures are medians. The p99s are of single seconds, and their noise is 2 ms or more.

| variant | segments a second | client loops | protocol and journal | read p50, ms | read, update p99 |
| --- | --- | --- | --- | --- | --- |
| before: a stream of updates leaves each millisecond | 198,000 | 1.31 | 0.79 | 5.3 | 13.3, 17.5 |
| **updates are held for 3 ms** | 173,000 | 1.23 | 0.74 | 4.8 | 10.8, 17.9 |
| updates leave just before each commit group | 153,000 | 1.24 | 0.76 | 4.9 | 14.3, 22.0 |
| *beside the 3 ms:* reads are held for 6 ms | 155,000 | 1.17 | 0.74 | 5.4 | 12.1, 15.7 |
| reads are held for 7 ms | 142,000 | 1.13 | 0.73 | 5.8 | 13.3, 15.9 |
| commit groups of 8 ms | 165,000 | 1.26 | 0.70 | 5.1 | 12.4, 18.9 |
| a loop's turns are 2 ms apart | 169,000 | 1.12 | 0.77 | 5.7 | 14.0, 19.7 |
| replies are written to the socket past Netty | 170,000 | 1.23 | 0.77 | 4.9 | 11.3, 16.6 |

Only the 3 ms were kept. That change deletes a special case, and by arithmetic adds 1 ms to an update's median and 2 ms to its worst case, while its node gathers.
The earlier reason for the special case was that an extra packet of updates gets no extra answer. But the node still reads it, and Linux acknowledges the second of two unanswered packets at once.

Each further millisecond of a read's latency buys 0.05 to 0.1 cores, which is about a hundredth of the machine. Read p99 is 7 ms on a quiet machine, and the limit is 10. That margin is worth more than those cores.

## Less work

| change | gain | how it was measured |
| --- | --- | --- |
| A batch of events skips the search for its source's former names if there are none. | 5% of the protocol threads | Its share of the profile before. |
| A batch of reads loads its rows in the `Warmer`'s tight loops. | 620 → 545 ns a read | One process read 64 rows at a time among 2.2 million, with its caches spoilt in between. The variants took turns. |
| It also loads the earlier version of a row that a running epoch has changed. | 545 → 525 ns | The same. Half of the batches asked for the epoch before the newest. |
| A batch of reads checks each table once, and a request's id is read only if it is decoded. | About 2% of the client loops | Their share of a profile before. |
| Request ids lie in one page for 16 epochs, and not in an array and a page for each epoch. | A major collection takes 20 to 30 ms of processor time in place of 130 to 200. The heap is 202 MB in place of 240. | One process held only a node's ids at 2x: 1,640 partitions, 240 epochs and 2.5 million ids. Two runs each. |

The plan was to take the ids off the heap. But the collector's work goes by objects, and an array of numbers is one object however long it is. Off the heap, each page would have needed a rule for when a checkpoint may still read it.
The ids now take 30,000 objects in place of 800,000. Copying them costs the protocol thread 0.2 ms more for each epoch.

The ids were suspected of making update p99 rise about 70 s into some runs. That rise was not reproduced. On a quiet machine at 2x, update p99 was instead high until about then and low afterwards, with and without the new pages. The cause is not known.

**In all, these changes save about a tenth of what requests cost, and the floor of 1.5 cores is missed.** No quiet machine has timed them apart from the beat. With it, one machine at 2x showed 1.8 cores in the client loops against 2.0 before, and 1.07 in the protocol threads against 0.94.
With the requests of 2x, 1.5 million events and the quick beat, the client loops then took 1.28 cores here, the protocol threads 0.85 and the journal 0.10.
Nearly half of the protocol threads' time is for epochs, lineage and checkpoints, in steps of which none has over 4%.

## Long pipelines

When 1,000 Redis clients each sent 3,000 reads at once, one turn of the node's client loop lasted for a second or more. Producers and updates waited behind it, so all reads turned stale.

| five nodes with TLS under a light load, 13 s for each storm | stale reads | update p99, ms | slowest update, ms |
| --- | --- | --- | --- |
| before, three storms | 13 to 15% | 453 to 814 | 1,272 |
| a turn starts only 256 rows of long pipelines, three storms | 14 to 28% | 636 to 1,559 | 1,993 |
| **a turn decodes only 8 KB of long pipelines,** three storms | 0 | 6 to 11 | 78 |
| before, the same connections with two reads each | 0 | 9 | 103 |

The first try limited what a turn starts, and gained nothing. Each connection had a slice of 90 commands decoded before it could be told to wait, and those commands were inline ones, which went through two regular expressions. A thousand such slices were the second.
So `FairShares` now hands out the slices themselves. The last row but one also has a plain loop in place of those expressions, which was not measured apart. The slowest updates that are left seem to be those that meet the thousand TLS handshakes. [Making handshakes take turns too](../experiments/handshake-wait) did not shorten such waits, in [a trial on two cores](bugs/tls-fell-back-to-the-jdk.md).

- Only bytes beyond a slice of 2 KB wait, so a client that sends a few commands at a time never does.
- The connection that has had the fewest slices goes first, so a pipeline of 500 reads overtakes a storm.
- The loop does not sleep while a connection waits, so a lone long pipeline is not held to any rate.
- A connection that posts events never waits, because the stale mark does not count what a node has yet to read.

One cluster on two cores switched the shares on and off, three times each, under `redis-benchmark`. The keys had no rows.

| connections, pipeline | thousands of reads a second, with shares | without |
| --- | --- | --- |
| 50, 32 | 302 to 506 | 269 to 387 |
| 1, 1,000 | 405 to 425 | 402 to 432 |
| 50, 500 | 675 to 709 | 513 to 689 |

## A read without a token, on a busy row

Such a read must show its account's acknowledged updates of the row, in a whole epoch. On a row that the account updates ten times a second, it therefore waits for the next commit, and only an earlier commit can shorten that.
[The beat](the-beat.md) brings one. On `dev`, 40 reads at random moments took 199 ms at the median and 447 at most before it, and 78 and 245 with it. Nothing else was changed.

## Redis and HTTP beside the main job

These runs had [the beat](the-beat.md) and its changes for a cold start, and five nodes on eight cores. Each measured 30 s, after 40 or 45 s of warm-up, so none counts as held. There was no control, so they do not say which change helped.
No read was stale, and no answer was wrong. The generator had only three cores.

| readers, load | viewers | read p50, p99, p99.9 in ms | update p99 | the generator's own delay, p99 of a second | cores: client loops, all |
| --- | --- | --- | --- | --- | --- |
| Redis, 1x, with a profiler on three nodes for half of the time | 2 million | 3.8, 10.6, 17.7 | 16.8 | 2 to 7 ms | 1.8, 5.8 |
| Redis, 1x | 1 million | 3.6, **8.0,** 11.7 | 14.5 | 2 to 4 ms | 1.6, 4.9 |
| HTTP, 0.5x | 1 million | 1.6, 12.9, 30.1 | 16.5 | 2 to 15 ms | 2.8, 5.4 |

The second run met every level. The third missed read p99. Its worst second was also the generator's worst, and 20 of its 30 seconds had a p99 of 9 ms or less.

A Redis read took the client loops about 8 µs. A third of that is the kernel, and a sixth is writing the row as text, half of which goes to its 32 floats. No other step has over a tenth.

## Not built

| idea | why not |
| --- | --- |
| A client talks to one node, which forwards | By arithmetic it saves a third of the packets at the same latency. But each read is then copied twice more, and meets the stalls of all five nodes. |
| A read goes to the owner or the standby, whichever packet leaves first | By arithmetic a quarter of the readers' packets. A standby must then be level, and keep old versions. |
| The clients of one process share their connections | It would help only the benchmark, whose 80 clients stand for 80 processes. |
| All clients send at the same moment | A loop would wake less often, but the last request of such a burst would wait for 2 ms or more. |
| The protocol thread reads the moderators' sockets itself, at each commit group | It would save what the 3 ms save, with no wait. But connections would move between threads by what they send. |
