# Sizing epochs, and letting live work go first

All figures are single runs on eight cores of a machine whose other cores and disk were busy with builds and tests. An epoch at half of Tidewater took 200 to 300 ms there,
and read p99 was over 10 ms with no fault. So they compare designs, and say little about the service levels.

## The problem

Only a node's cap of 48 MiB limited an epoch, and a slow start after long outages. In `scenario overload`, 403aa4e ran epochs of 1.2 to 2.2 s, and streams got from nothing to three times the mean.
An `ingest` was live input like any other, so its backlog made half of all reads stale.

## Where to limit

| option | so |
| --- | --- |
| The manifest admits the fairest ranges up to a budget | Exact, but nodes route and stage what is not admitted, a range of 2 MiB is a coarse unit, and a node's lag is stated for all that it offered. |
| An allowance for each node | A stream that moves or bursts is held back for an epoch though the cluster has room. |
| **One share for each stream, in the tick** | Fair by construction, and it is the slow start's window with a better number in it. It takes effect an epoch late. |

A limit that always holds would make a burst stale that the cluster could carry, since a small epoch shows only a lower bound of its capacity. So the share doubles with each tick that is on time and leaves nothing behind.

Producers get three shares as their window, in the question for their [watermark](watermarks.md). The rest waits at the sender, where refusals had it cross the network twice.

## The budget

It is the best of the last four epochs' bytes, scaled to the interval. The best, so that one pause does not cut a load that fits.

That rule alone starves a cluster whose epochs are late for another reason: with a fixed cost near the interval, each smaller epoch is as late as the last. Options:

| option | so |
| --- | --- |
| A floor | Too high for a heavy job, and too low for a fleet. |
| Take the first round's time as the part that grows with size | It is fixed cost too on crowded machines, and it leaves out lineage. |
| Notice that halving did not help | A cluster that starts at the floor never halves. |
| **Try twice the size in one limited epoch of sixteen** | The line through the usual and the large epoch gives the fixed cost, and an epoch may take twice that. |

The trial is too slow for a passing trouble. When another program stalled the disk for 16 s, epochs of any size took 500 to 1,500 ms, the budget fell below the arriving load, and lag grew to 4.7 s.
So the budget also never falls below what keeps up with the load that was last carried, for epochs of up to four intervals. That was seen to work only in the model of `EpochSizerTest`.

At first the usual epoch was the one of median size. One slow sample then passed for a fixed cost, and epochs grew to 1.3 s for five seconds. It is now the median size with the median time.

| `overload`, 40 s, after the first ten | events a second | streams' shares of the mean | epoch, median | read p99 |
| --- | --- | --- | --- | --- |
| 403aa4e | 4.5, 4.2 and 3.0 million | 0.00 to 3.07 | 1,240 to 2,220 ms | 59 to 75 ms |
| shares | 3.0, 3.0 and 2.7 million | 0.91 to 1.02 | 550 to 760 ms | 56 to 76 ms |
| shares, another run | 3.1, 3.6 and 2.7 million | 0.62 to 1.35 | 650 to 1,010 ms | 88 to 94 ms |

Large epochs combine more and pay the fixed cost less often, so sizing costs throughput. It stays above the 2 million that this machine could not hold at the service levels.
The first ten seconds took only 1.4 to 1.7 million a second in all three runs. In ours the second epoch had all that was routed before the first was known to be late, and took 2.9 s. A node now offers at most twice the newest share.

**Read p99 under overload is not mended.** The cores are full, and workers that have waited are relieved by others of a higher priority. A target of three quarters of an interval would leave room,
but a load whose epochs take longer than that could then never catch up after a hiccup.

### Why reads are slow under overload

These runs had five nodes on six cores of a virtual machine, whose speed changed by half from one run to the next.

- Much of it was the load generator. With its 20 senders free to run on the readers' core, p99 was 266 to 504 ms. With them kept off it, 40 to 75. With 8 reading clients in place of 64, 12 to 38.
- The host was not the cause: a real-time thread on the servers' cores woke within 0.2 ms at p99. But the client loops waited for a core for 37% of the time, and ran for 12%.
- Fifteen nice workers on three free cores each got so little that they took it for starvation, and went to normal priority. They now do so only when normal threads have the cores. The loops' time in waits of over 5 ms fell from 17% to 10%.

The rest was switched from outside on one overloaded cluster, in turns of seven seconds. Each figure is the median of 18 one-second p99s.

| | read p99 | update p99 | events a second |
| --- | --- | --- | --- |
| as it is | 19.8 ms | 72 ms | 4.4 million |
| slices of 0.3 ms for the client loops and the protocol | 18.2 | 69 | 4.3 |
| all nice workers in the idle class | 14.1 | 26 | 4.0 |
| both | 9.2 | 28 | 4.2 |
| both, and the compiler at nice 10 | 12.2 | 38 | 3.7 |

So `experiments/yield-under-overload` has a node that stays behind call no spare workers and no relief. In two runs its ten-second p99s were 15 to 54 ms, against 15 to 105 in one without it, with the same median. That does not pay for one more mechanism.
It did not have the short slices, and it still left the idle class on crowded cores. Both together are the next thing to try.

### Two intervals under lasting overload

A trace of every epoch on eight cores showed where the swings came from. Epochs of 450 ms took 3.3 million events a second, and those of 1.3 s took 4.5 million. The trial's estimate of the fixed cost is noisy,
because a standby's folds and the routing move between epochs, so the size wandered between the two. Reads are stale at either size. So from the sixth epoch in a row that leaves input waiting, the aim is two intervals.
The trial stays, for a fixed cost of over an interval.

The streams' shares then got worse, at 0.67 to 1.19 of the mean. A print of each report showed the cause, which had been put down to the load generator. After an epoch of over 1.5 s, a producer saw the new epoch in a map
before its own answer came, took its node for late, and moved. Some nodes ended with seven streams and met `epoch-size`, and others with two. A producer now gives that answer half an interval.

Standbys keep folding under overload, with 27% of the workers' time. Dropping them would buy that much throughput, and make a failover slow just when a node is most likely to fail. It was not tried.

Taking input is not why reads are slow. Decoding and checking batches was under a tenth of the client loops' time.

## Bulk input

It gets what is left of an epoch of 0.6 intervals: the lesser of two epochs' estimates, and at most twice what it last took, since a bulk byte may cost far more than a live one.

That target made a plain import into an idle cluster crawl at 70 MB/s, because the fixed cost took most of it. But an epoch with only bulk input changes nothing that counts as lag, so reads are fresh as of its tick before it commits.
Bulk input that has been alone for 20 ticks is therefore sized like live input. On 90 servers it then alternated between 300,000 rows and 10,000: epochs ran back to back, and bulk input was routed only after a commit.
It is now routed ahead while it is alone. That was not tried on a fleet again.

**A small ingest was twice as slow as in 403aa4e.** Each `ingest` first sends a batch with no events, which notes the file's length. The sizer took that for live input, so for the first ten seconds
a file was sized as if beside a live load. With that mended, and a first share of 4 MiB, 5 million events took 7.4 s on warm nodes, where 403aa4e took 4.3 in the same sitting. A first share of 12 MiB and an aim of 0.9 intervals made it 7.1 s, and 10.6 s in place of 13.7 on cold nodes.
What is left is the climb, since a share takes effect two epochs after the one that showed it (seven epochs against four), and half a second for that note.
Starting at `epoch-size`, as live input does, would close most of the gap. But 403aa4e's first epoch took 2.5 s that way, which is long enough to make every read stale.

Four threads that scanned beside half of Tidewater made epochs take 570 to 830 ms in place of 290, although their tasks had the lowest urgency. Pages now wait while an epoch runs.

| `bulk` beside a quarter of Tidewater, whose epochs took 130 ms alone | rate | stale reads | read p99 | epoch: median, most |
| --- | --- | --- | --- | --- |
| import, one stream | 64 MB/s, and after a ramp of 8 s the 96 that `epoch-size` allows | 0 | 7.6 ms | 236, 402 ms |
| scans | 97 MB/s | 3.8%, from one epoch | | 246, 585 ms |

The ingest of that run fell into the stall of the disk, and got its floor.

Beside half of Tidewater, where this machine's epochs took some 230 ms alone, little was left of the 300, and **the aim of no stale read was missed**:

| | rate | stale reads | epoch: median, most |
| --- | --- | --- | --- |
| ingest | 149,000 events/s | 3.1% | 278, 603 ms |
| import | 24 MB/s | 0 | 259, 448 ms |
| scans | 46 MB/s | 7.1% | 335, 675 ms |

Scans still lengthen epochs by about 100 ms although their pages wait. A profile later showed why. While an epoch is pinned, old versions cannot be freed by the page: each is looked up in the index, and moved or unlinked. That was 22% of the workers' time
where the owners' folds were 24%, and all of it came after the tick.

| option | so |
| --- | --- |
| Keep the pages until the scan ends | Memory would grow with the events, and not with the rows. |
| A second index, of pinned versions | No unlinking, but a second path in every write and scan. |
| Standbys pin nothing | It halves the cost, but an export would not outlive a failover. |
| **Do it after the commit, and load its rows in batches** | The part after the tick fell from 0.9 of the folds' time to 0.35, though the whole is no cheaper. |

On full cores that work still fell into the next epoch: of the owners' part, 72% ran after the tick. It had queued behind the standbys' folds, which pay for the pin too, and now goes ahead of them. That was not measured apart.
Profiles of an ingest, an import and scans beside half of Tidewater showed no bulk work worth naming on the client loops or the protocol thread. The first scan made the compilers take 1.5 cores for several seconds, probably because no epoch had been pinned before.

## Slack

`scenario pauses` stops each node in turn for 300 ms every two seconds.

- A late owner used to be left to the next epoch after 100 ms. The epoch waited for it all the same, and then made no read fresh. It is now waited for.
- A node stated its lag from the tick's arrival, and the controller took that from the tick's sending. A pause that began at a tick so aged everything by 300 ms. The node now knows the controller's clock.
- A node that wakes long after its sockets began to fill reads them before it reports.

A node used to report without a read task that was 60 ms late. That is never the better choice while the wait is shorter than the age of the input: a wait delays the commit by its own length, and leaving the input out makes
every read stale until the next commit. So only the limit of half an interval is left. The fleet on which this was suspected has not run since; a scripted test shows the difference.

With the first change alone, 4.5% of reads were stale at half of Tidewater (2.4 to 6.0% by node). With all three it was 1.6% (0.4 to 4.6%). Epochs took about 225 ms in both runs.
What is left is arithmetic: a pause of 300 ms fits only beside an epoch of under 175.

**Committing twice an interval has far more slack.** The same scenario with `--interval 250ms`:

| interval | epoch, median | time in which reads lacked input older than 975 ms | event to readable, p99.9 | cores | disk bytes an event |
| --- | --- | --- | --- | --- | --- |
| 500 ms | 223 ms | 1.4% | 1,188 ms | 5.4 | 119 |
| 250 ms | 121 ms | 0 | 782 ms | 5.3 | 134 |

The two runs were half an hour apart. The mark follows the interval, so at 250 ms it called 14% of reads stale. [A switch](committing-twice.md) now commits twice and keeps the one-second mark.

Routing later or twice before the tick gained little. With the three taking turns by epoch in one run, the median time from tick to open was 12.1 ms for one pass at 0.8 of the interval,
9.8 for one at 0.9, and 9.2 for passes at 0.75 and 0.94. The epochs took 234, 233 and 233 ms. Two passes mean half as many blocks again, so the one at 0.8 stays.

## The finer rules in 0.9.0

- Epochs of live input are sized to take up to four intervals while input waits, and one interval just after a fault. Epochs of bulk input are sized to take 0.6 of an interval, or 0.7 after 20 intervals without live input or updates.
- The last quarter of `backlog-size` is reserved for streams that have less than their share. Shortly before a tick, a quarter of `range-size` starts a task.
- A node keeps 8/3 of `epoch-size` of one shuffle in memory, and 256 MiB at most. Each cause of an overflow among a thousand records adds about twenty trial epochs.
- An update other than a delete is refused as busy while the rows of uncommitted updates would fill a quarter of the node's free memory. So saved updates fit even if the disk takes no rows.
- An update whose change record is over 4 KiB is refused as busy while such records fill a quarter of the next epoch.
- A long epoch could outlast the TTL of the rows that it writes, which would then expire before anyone could read them. So batch time does not count an epoch that spills and takes both over an interval and over 1% of the shortest TTL. Batch time then runs 5% fast until it has caught up with the clocks.
