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
