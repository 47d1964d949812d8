# What the fixes of 0.10.0 cost

**The question.** Did the fixes slow the main job, and do the new waits for lineage and disk space begin under an ordinary load? We compared `514f3e91f`, which is 0.9.0, with `de2be27d9`.

**The answer.** At 1x Tidewater, processor time and latency showed no cost larger than the spread between runs. **The new build wrote about 5% more to disk.** We saw no held input, no fence, and no election after the first.

## The command and the hardware

    taskset -c 0-7 bin/tidetable cluster start --dir "$DIR" --base-port 15000
    taskset -c 8-15 bin/tidetable bench --dir "$DIR" --json --load standard --scale 1 --warmup 40 --seconds 90

Five nodes with default settings shared eight cores, and each build used its own load generator on eight others. From further cores, `status --json` ran every three to four seconds. Each run had a new cluster, a fresh seed and 11 million rows. The builds ran in turn, each alone.

The machine was a virtual AMD EPYC with 32 cores and 128 GiB, on a shared host. Its one ext4 disk had at least 56 GB free after each run. The host withheld under 3 s of processor time in each run.

## The runs

These are all six runs, in order. Each committed 2,000,000 events a second, and met the service levels over its 90 measured seconds, in which no read was stale and no request failed. Each checked 549,722 reads and all rows, and found none wrong.

Times are in milliseconds. The worst window gives read p99, update p99 and readable p99.9 of the worst ten seconds. Figures over a service level's limit are in bold.

| run | build | read p99, p99.9 | update p99, p99.9 | readable p99.9 | worst window | tick to commit | cores | disk, MB/s | checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 7.7, 11.2 | 19.8, 28 | 590 | 8.4, **23.2**, 610 | 147 | 6.83 | 192.4 | 3,508 |
| 2 | new | 7.5, 10.2 | 19.7, 29 | 512 | 8.0, **26.2**, 532 | 138 | 6.64 | 207.9 | 3,624 |
| 3 | old | 7.3, 9.6 | 18.2, 77 | 467 | 7.4, **67.1**, 492 | 124 | 6.04 | 197.9 | 3,528 |
| 4 | new | 7.2, 9.2 | 15.7, 24 | 432 | 7.2, 17.0, 492 | 119 | 5.80 | 208.5 | 3,657 |
| 5 | old | 7.3, 9.5 | 17.9, 25 | 489 | 7.4, **20.6**, 545 | 124 | 6.03 | 200.2 | 3,690 |
| 6 | new | 7.3, 9.3 | 18.7, 28 | 483 | 7.5, **26.6**, 508 | 127 | 6.14 | 208.1 | 3,661 |
| median | old | 7.3, 9.6 | 18.2, 28 | 489 | | 124 | 6.04 | 197.9 | 3,528 |
| median | new | 7.3, 9.3 | 18.7, 28 | 483 | | 127 | 6.14 | 208.1 | 3,657 |

The seeds were 36414132600574, 150684162425711, 85776335726261, 220136435110696, 176656964858821 and 262733425413189.

## What they show

- The medians of cores, update p99 and tick to commit are 2 to 3% higher in the new build, and all lie inside the old build's range. The old build's own cores varied by 13%.
- The medians of heap allocated, packets, wake-ups and resident memory differ by under 1%.
- **Every new run wrote more to disk than every old run.** We do not know why. The new `ballast` file, which grows to a sixteenth of the store, is a possible cause that we did not test. [It is no longer written.](cost-of-an-epoch.md#the-5-more-on-disk)
- None of the new build's 182 answers to `status` had `input_held`. In all six runs the logs had one controller, and no fence, handover, removal, warning or error. No epoch was aborted.
- In every run, `status` showed `stale` one to three times in the cluster's first 41 s, before the measured seconds. **Runs 2 and 4, both new, also showed `overdue_epoch` once in that time,** and no old run did. So few samples cannot tell whether that is a real difference.

## What they do not show

- **They do not show that 1x counts as held.** That takes 180 s, with a checkpoint of every partition, and on the viral and bot loads too. No run here checkpointed every partition in its measured seconds.
- Lineage that builds up over many minutes, or a disk with little room, could still start the new waits. A wait shorter than the gap between two calls of `status` could also have been missed, since the nodes do not log it. One that stopped events for long would have shown in the freshness.
- Three runs of each build cannot find a cost of a few per cent in processor time or latency.
- We did not measure the highest load, faults, or the fixes to windows, joins, lookups and the HTTP and Redis ports.
