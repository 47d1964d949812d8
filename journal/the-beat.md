# The beat

## The problem

Reads turn stale 975 ms after the last committed tick. With ticks 500 ms apart, an epoch and any pause had to fit in 475 ms, while the cores idled between epochs.
Two mechanisms bought slack: the setting `commits-per-interval`, and a [quick beat](slack.md) that needed two recent faults, idle cores and epochs of under 200 ms. So the first pause always made reads stale, and a busy cluster never got the slack.

## The rule

After a tick that finds live input or updates, the next comes half an interval later, or at the commit if that is later. It needs no measure of spare time: when cores are short, epochs grow, and pay their fixed cost less often.

| measured on `cfb39775`, five nodes on eight cores | ticks a second | median ms from a tick to the next epoch's commit | cores |
| --- | --- | --- | --- |
| 1.5x, before | 2 | 754 | 6.0 |
| 1.5x | 4 | 418 | 6.6 |
| 2x, before | 2 | 868 | 7.6 |
| 2x | 3.4 | 575 | 7.7 |

| question | chosen | the others |
| --- | --- | --- |
| Which ticks quicken the beat? | Those with live input or updates. | Any tick that opens an epoch: a job with timers or a TTL opens one at each tick, so its idle cluster would cost twice as much. Bulk input is no lag, and needs no slack. |
| What if a producer has not yet answered the last tick? | The next waits for the answer, up to the whole interval. | A tick voids the answers to the one before, so a producer 200 ms away would never count. |
| When does a draining controller hand over? | Just as an epoch ends. | It used to look for the first half of the gap between two epochs. There may now be no gap. |
| How do readable epochs keep their time? | Up to twice as many are kept, less those that were replaced long enough ago by batch time. | A fixed number would keep one more version of each row when epochs are long, which is when memory is shortest. |
| Steps within an epoch, or pipelined commits | Not built. | Steps pay the same cost for each partition as a second tick. Sync and commit take under 20 ms. |

Request ids already aged by one epoch an interval at most. The status's recent epochs, a scan's whole epochs, the distance at which a standby counts as level, and the time after which an idle stream loses its checksums were doubled.

Two things are still counted in epochs, and so last half as long under load: a listing's cursor, whose 15 bits for the epoch cover over two hours, and the checksums of a stream's last 16 ranges.

## What it costs at 2x

In [the comparison at 2x](earlier-runs-of-the-main-job.md#twice-the-load), the two quiet runs of `993bf0c2` made 3.2 epochs a second, and their workers took 3.3 and 3.5 cores. The one quiet run of `cfb39775` made 1.8, and its workers took 2.6.
That difference includes the [limits on inlining](cold-nodes.md#inlining), and the gain of standbys that fold in place. The beat spends whatever is idle, so all runs ended near 7.7 cores. The work for each partition and epoch is therefore the next thing to cut. Exact batches were not measured on that build.

## Update p99 after a minute

Earlier runs at 2x showed update p99 rising about 70 s into the load. In the three quiet runs above it did the opposite, on both builds: 25 to 60 ms until 60 to 75 s, and mostly 14 to 20 ms afterwards. **The cause of neither is known.**

| guess | finding |
| --- | --- |
| The first request ids expire at 60 s, and the code for updates is compiled again. | Wrong, at 0.1x: one node's log of deoptimisations had none in that code from 40 to 100 s. |
| Checkpoints reach their full pace. | The disk's writes climbed from 200 to 330 MB/s over that minute, but were highest once the p99 was low. |
| Lineage files are first reused, so their syncs no longer allocate blocks. | Hardly. [A later trace](where-the-time-goes-on-eight-cores.md#an-update) found late standbys and spells of a slow disk. |
