# Preparing the fleet run

## The problem

The run in [docs/fleet.md](../docs/fleet.md) must check every answer, on 85 GB of rows and 1.3 billion events. Reading the generator showed that it could not.

- Share 0 checked alone, with a quarter of its heap for model vectors. That is 4 GB of 82 on a 32 GB machine, so 20 replays of the whole run.
- It also took the whole export. At the 45 to 175 MiB/s of one stream on small machines, that is 8 to 30 minutes.
- Rows were loaded through the run's 20 streams, and so through 20 of the 90 servers.

## The options

None was timed, so the choice rests on the arithmetic above.

| option | for | against |
| --- | --- | --- |
| Check a sample of the rows | Small change | The service level says every row. |
| The other shares export, and send share 0 each row's digest | Spreads the export | Still 20 replays. |
| Keep only the vector elements that changed | One replay | Up to 500 million of them, in a hash table in the model that should stay plain. |
| **Each share checks whole partitions** | One replay, and a tenth of the export, on each machine | Every share needs all stamps and positions, and `Snapshot.scan` a choice of partitions. |

A share needs only one thing of the viewers that it does not check: whether they are banned, since that decides what reaches the videos.
So the model keeps one bit for those. `CheckerTest` shows that 3 and 20 portions together count the same findings as one checker, for every planted flaw.
`SharedRunTest` runs three shares against five node processes.

## What is not known

No machines could be had for the run, at any of its sizes. So nothing here has been measured, and the shared check has run on loopback only. What to look at first:

1. **The hottest server's packets.** At 90 servers a reader asks for the top video about 110 times a second, so few of those reads can share
   a packet. That owner has over 4% of all reads, enough to decide the p99 alone. The viral load's requests could share packets, but `Outbox` holds
   them only if the mean node gets one in each 5 ms, which ends at about 15 servers. Past that the viral video's owner would take about 49,000 packets a second,
   and at most 16,000 if each link decided for itself. Handing hot rows to other nodes with each epoch would
   help the first case. In the second the heat moves every 3 s, so half a second to notice it leaves 5% of all reads on one server.
2. **Connections at the start.** Clients dial on first use, so 7,200 TLS handshakes fall into the first seconds of the warm-up.
3. **The 3 GB heap** beside 1 GB of rows on an 8 GB server while rows are loaded: the backlog, lineage and first checkpoints all peak then.
