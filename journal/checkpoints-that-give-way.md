# Checkpoints that give way

## The problem

At 1.9x Tidewater on eight cores, update p99 was 16 to 20 ms in most seconds, and 25 to 40 ms in every third slice of 12 s. In 77% of the slowest hundredth of updates, the longest wait was a sync of the journal.

[A trace](../experiments/eight-cores) of every call of the disk showed the pattern. The virtual disk of an AMD EPYC Milan was slow for 3 to 10 s in every 35 to 40. That period fits a host that writes its cache back, but we could not see the host.
In those seconds no call ended for about 3 ms at a time, 75 to 92 times a second, against 1 to 3 times otherwise. No one kind of call caused the stops: the first call to end after one was a write or a sync of the journal as often as their numbers predict.

An update waits for a write and a sync on each of three nodes, and for the pair before. Each of those waits behind all bulk writes that the device has been given.

## Options

The variants took turns in one cluster, for 1 or 1.5 s each. The figures are of the slow seconds only, so each row has under 10 s of data. The first run's host also withheld its cores at times.

| first run | update: median, ninth decile, ms | sync: ninth decile | median epoch |
| --- | --- | --- | --- |
| as it was | 15, 46 | 7.1 | 252 |
| a bulk sync every 4 MiB, not 1 | 16, 41 | 8.4 | 286 |
| bulk writes of 64 KiB, not 256 | 12, 36 | 5.4 | 313 |
| a bulk write waits for its node's journal | 14, 71 | 5.4 | 353 |
| bulk writes keep out of the first 2.5 ms of each commit group | 13, 69 | 5.8 | 427 |

| second run | updates over 20 ms | update p99 | sync p99 |
| --- | --- | --- | --- |
| checkpoints run | 16.6% | 69 | 23.8 |
| checkpoints run, and bulk writes are synced only at their end | 14.0% | 36 | 15.3 |
| **checkpoints stop** | 1.6% | 21 | 8.9 |
| they stop, with that one sync, and writes of 64 KiB | 3.8% | 35 | 7.1 |

Checkpoints ran for half of the second run, and so at about twice their usual pace. The table therefore overstates what stopping them gains. Holding back lineage only moves the wait to the epoch.
Stopping them also freed about 0.2 cores in the links and the protocol threads, at that doubled pace.

## The rule

The pace of checkpoints already rises with the debt, from the limit to three times the limit. Only the start of that rise now moves.

| while | the pace rises from |
| --- | --- |
| nothing is short | the limit |
| reads have been 1.3 intervals old | 1.6 times the limit |
| 6 of the journal's last 64 syncs took over 3 ms and three times the median | 2.3 times the limit |

At 2x a second without checkpoints adds about a twentieth of the limit, so a slow spell of ten seconds fits. The start then falls by 0.08 a second.

| other way | why not |
| --- | --- |
| Stop checkpoints altogether | An erasure or a repair could wait for as long as the disk is slow. The least pace stays as it was. |
| A fixed limit for a slow sync | A disk that always takes 4 ms would always keep over twice the debt. |
| Return to the usual pace at once | By arithmetic, five nodes would then write 400 MB/s of checkpoints, in place of 100. |
| A larger `replay-debt` | Every restart of all nodes would take longer, and the slow seconds would still have checkpoints. |

**The cost.** The debt at which checkpoints get their full pace is unchanged. But a cluster that is always busy now keeps more debt, by arithmetic 2.0 to 2.3 times the limit at 2x in place of 1.6. A restart of all its nodes replays that much more.

## The finer rules in 0.9.0

- A node writes checkpoints once it passes `replay-debt`, `checkpoint-age` or `lineage-size`. It writes at a 32nd of `bulk-rate` at first, and at the full rate from three times the limit. While its disk is slower than usual or epochs are long, the rate rises later, so that reads and updates go first.
- It also writes them once lineage has added 32 chunks' worth of rows, or a 32nd of its rows if that is more. While any node has three times that, or three times `lineage-size`, bulk input waits, so that it cannot fill the disks. So a large import goes no faster than `bulk-rate` on each node. Each stream then gets one batch in every ten seconds.
- A repair aims to end in 20 s, or in 60 s if it writes new checkpoints, and gets at least an eighth of `bulk-rate`.
- From a memory pressure of 0.9, a node writes checkpoints one at a time and at the full rate, because a running checkpoint keeps old versions of rows.
