# Stock clients' reads, by the batch

## The problem

The gateway made a dozen objects and one request for each row, and fetched the whole row for one field. Pipelined `HMGET`s gave 90,000 reads for a second of processor time, where Valkey gave 660,000.
With half of 1x's reads on the Redis port, 86% of them were stale or failed.

All runs here were on a virtual machine whose other cores were overloaded, and whose speed varied by half. Each figure is one run. [The manual](figures-before-0.9.md#redis-and-http) has the final figures.

## The roofline

A packet and its answer cost a server 12 to 18 µs. So a read costs at least 0.45 µs in a pipeline of 32, and 12 µs alone, which is about what Valkey takes.
Four reads in five also go to another node. That is two more such exchanges for each list, so lists must be long. The plan for a pipelined read was 0.45 µs of packets, 0.3 at the gateway, 0.35 at the owner and 0.2 for the lists' packets.

## The design

| option | so |
| --- | --- |
| Make the client's call for one row lean | One path, but by estimate 0.45 µs more for each read. Not built. |
| Write and parse the frames of single reads in place | No new message, but 100 bytes for each read where a list needs 28, and ranges of ids in every link. Not built. |
| **One list for each owner, which can only decline** | A row that needs a wait, a retry, a standby or a refusal is read alone by the old call. So the list holds no rule of its own. |

Pipelined commands, a transaction, `TT.MGET`, `/v1/read` and `getAll` are all one `MultiRead`, at one epoch. That also keeps a pipeline's epochs in order.
The price is that a read which waits holds back the earlier reads of its run too, and not only the later ones.

## What each change gained

| change | load | before | after |
| --- | --- | --- | --- |
| Lists, runs of commands, parsing in place and chosen fields, not measured apart | pipelined by 32, for a processor second | 90,000, on another day | 198,000 |
| The same | not pipelined | 25,000, on another day | 18,000 to 23,000 |
| One thread for all three ports, and a histogram that counts a batch at once | | not measured apart | |
| Lists leave when the thread finds no more reads, or after 0.6 ms (`Turns.whenIdle`) | not pipelined, one node | 40,000 a second in 1.51 cores of client loops | 54,000 in 1.34 |
| While the node gathers, stock clients are read in every third turn (`Rounds`); switched every 5 s in one cluster | 0.5x, all reads through Redis | 2.69, 2.71 and 2.35 cores of client loops | 2.25 and 2.17, for about 1.5 ms more at the median |
| A stale epoch's error is written once for a run, with no regular expression | 0.75x, all stale | 0.19 cores by the profile | not measured again |
| [The heap on huge pages](heap-pages.md) | 0.5x | | 3% less in the client loops |

## Wrong guesses

- **That objects were most of the cost.** Reads that are not pipelined gained nothing from their removal. A list then held four reads, and a thread that wakes on this machine has cold caches: an owner took 55 to 90 µs for such a list.
- **That an owner's read costs 0.25 µs.** That is the cost of one more read on a busy thread. On an owner that sleeps between lists it was 0.75 µs, since a read touches about 13 cache lines, eight of them its partition's.
- **That an idle cluster costs nothing.** Heartbeats, the control log and the compilers took 0.4 to 0.5 cores, which is 0.7 µs a read at 670,000 reads a second.

## Not built

| idea | why not |
| --- | --- |
| A node answers from its own standbys | It is right only while the standby is level, and needs the protocol thread for an account that may update. It would take a quarter of the rows out of lists that go anyway, and saves hardly a packet. |
| The gateway keeps each epoch's rows | Wrong for an account that may update, which the default one may. It would mostly flatter a benchmark on a cluster whose epoch stands still. |
| Redis Cluster's routing | It would save the second hop, which is about half of the cost. But partitions would have to follow CRC16 of `TABLE:KEY`, which changes stored data, and only clients in cluster mode would gain. |
| Java clients send all reads to one node | At 1x it would save 51,000 exchanges a second, and add about 40,000 for the lists. |

## What is left

**HTTP** costs about 27 µs a read beside the main job. Half of that is the kernel's work for one packet each way, and no step of the rest has over a twentieth.

**Every Redis read stalled from a commit until that epoch had spread.** Epochs are now [revealed at one moment](revealing-epochs.md).

**Posts of events** through one node ran at about 350,000 events a second in large posts, on crowded cores, and parsing took about 0.5 µs an event. Each connection waited about a second for each commit, which set that rate.

**Pipelined posts with updates between them** [still take an epoch each](bugs/core-pipelined-posts-lag.md).
