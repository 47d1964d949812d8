# The fleet run

[docs/fleet.md](../docs/fleet.md) has the results. All runs were made in two hours on one set of 100 virtual machines. Most changes below were made several at a time
and measured once, so the evidence for each is the symptom that it removed, and not a comparison.

## Checking 85 GB of answers

Share 0 of the generator checked alone, with room for 4 GB of model vectors. That would have been 20 replays of 1.3 billion events, and one export of everything.

| option | for | against |
| --- | --- | --- |
| Check a sample of the rows | Small change | The service level says every row. |
| The other shares export, and send share 0 each row's digest | Spreads the export | Still 20 replays. |
| Keep only the vector elements that changed | One replay | Up to 500 million of them, in a hash table in the model that should stay plain. |
| **Each share checks whole partitions** | One replay, and a tenth of the export, on each machine | Every share needs all stamps and positions, and `Snapshot.scan` a choice of partitions. |

Of the viewers that it does not check, a share keeps one bit: whether they are banned. On the fleet the replay took 283 s and the export 156 s.

## Three collapses

Five servers at the fleet's load per server missed the latencies by far, and showed nothing worse. Ninety fell over, first while loading rows and then under load.

| symptom | cause | change |
| --- | --- | --- |
| A new controller expelled 28 healthy nodes in one step. | It had 1.5 s to hear from 89 nodes that first had to dial it, with TLS. | Those not yet heard are not aged while first heartbeats keep coming. Every node opens its prompt lanes ahead of need, ten a second. |
| Every minute one node was let back and another sidelined. Servers sent 15 to 20 MB/s all the time. | Among 90 noisy machines, one is always three times slower than the median. Its copies then made the next one late. The 20 nodes that took input had no excuse for it. | Compare with the slowest node that would stay. Count input as work. Ask more while copies are made. Pace a repair by its size. |
| After 27 s without an epoch, 86 nodes held 8 GB of backlog for 20 streams. | A producer leaves a node that is silent for 5 s, and sends all again. Each abort made every node route what had been left with it. | An abort drops the batches of a producer that has hung up. |
| Nodes were expelled for stalled links, one every 3 s, without end. | A link that was silent for 300 ms was dialled again. A node that was late once got a handshake from all 89 others, and was late again. The kernel counted 30 to 80 dials a second on each node, and almost no TCP timeouts. | Dial again only when TCP is backing off, or after 2 s. |

The last was the one that mattered, and was found last. With the first three changes the cluster carried 1x for half a minute. With all four it loaded its rows and ran for twelve minutes without setting a node aside.
The wrong guesses before it were deep queues of bulk bytes, and safepoints behind starved workers. Pings during a load took 63 ms at most, and safepoints 255.
[peer-links.md](peer-links.md) had called a needless redial free, which it is among five nodes without TLS.

The viral load at 1x still collapses. The first step is the viral video's owner, which must take 15,000 updates a second with no processor time to spare; that is inferred, and was not profiled.
The rest is the controller's doing. It limits how often it sets nodes aside, but not how many it expels for silence, and each expulsion makes a dozen saturated heirs load rows.

## Hot rows

At 90 servers the mean server gets 2,700 requests a second. The top video's owner gets 8,700 more in the standard load, and the viral video's owner 75,000. The servers were at their limit with the mean.

| option | for | against |
| --- | --- | --- |
| Share packets, and no more | Built already | 64 readers with 5 ms to gather in still send one server 12,800 packets a second. |
| The owner pushes its hottest rows with each epoch | No wait at a new epoch | It must notice heat that moves every 3 s, and tell clients where to go. It sends to nodes that nobody asks. |
| Cache in the client | No packets at all | The client cannot tell when its copy turns stale. |
| **The client notices, and asks another node, which borrows the row** | Eight reads show the heat. The owner keeps no state, and answers each borrower once an epoch. | The first read of each epoch takes a second round trip. Updates still go to the owner. |

A copy is at least at the borrower's own epoch, so the borrower's lease says whether it is stale. A fifth of the simulator's reads of the newest epoch ask any node for a copy, and two mutants show that P4 and P6 are checked on them.
Updates for a node that gets four times its share are held for the whole gathering period, which should cut the viral owner's packets from 8,000 a second to 3,200.

Neither was measured alone. In the standard run the busiest server had 11,000 packets a second with clients against the median's 6,300. Without copies, arithmetic gives it over 20,000.

## Checkpoints on small machines

With rows of 2 KB, the replay debt kept five servers checkpointing all the time: 17 MB/s out and as much in, in bursts of 1 MiB that updates queued behind.
Parts of 64 KiB took update p99 from 260 ms to 100 in one pair of runs, and doubled the bulk thread's time. So a checkpoint in no hurry now goes at a 32nd of `bulk-rate` in parts of 128 KiB, and both grow with the debt.
Twenty servers with no checkpoints at all still had an update p99 of 78 ms, so they were not the main cause.

## What to try next

1. Machines with a real network. The node itself used under a quarter of its two cores.
2. Wait longer before expelling for silence once two nodes have just gone that way.
3. Count the rows being loaded, and the network's buffers, against `memory-limit`. One server died with 4.9 GB off the heap.
4. One connection for both directions of a lane. Bare acknowledgements between nodes are a fifth of all packets.
5. Fewer heirs for the update log than for the history, so that appends share packets again.
6. Spread one stream over several connections or nodes, for a producer whose connection is slow.
