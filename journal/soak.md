# An hour's soak

    bench/soak --scale 0.15 --viewers 2000000 --videos 500000 --warmup 60 --seconds 3600

It ran once, on `079c810e`, from the release archive. Five nodes and the load shared one virtual machine (AMD EPYC, 8 cores, 32 GiB), and kept about five cores busy.
That is 300,000 events, 30,000 reads and 7,500 updates a second. Beside them, 1,541,000 rows were made and deleted.
In a minute's trial on `e5363c0b`, a like machine took all of 0.3, but missed the service levels. So 0.15 is half of what it is known to take, and more than half of what it holds.

| tenth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a median second's read p99, ms | 5.4 | 4.9 | 4.8 | 5.4 | 5.1 | 4.8 | 4.4 | 4.1 | 6.4 | 34.9 |
| the same for updates | 18.6 | 16.8 | 16.4 | 17.8 | 17.4 | 16.6 | 15.7 | 14.9 | 19.6 | 57.6 |
| most resident, GB | 13.68 | 13.82 | 13.15 | 11.87 | 12.04 | 12.12 | 12.01 | 12.47 | 13.76 | 14.23 |
| most in rows, GB | 1.63 | 1.64 | 1.64 | 1.65 | 1.64 | 1.64 | 1.64 | 1.65 | 1.72 | 1.73 |
| most on disk, GB | 10.08 | 12.12 | 12.04 | 11.43 | 10.80 | 10.52 | 9.89 | 9.40 | 8.68 | 8.33 |

Sizes are for all five nodes. Their tenths include the loading and four minutes of checking, so they do not quite line up with those of the latencies.

- **No answer was wrong**, in 772,569 checked reads and all 2,500,000 rows, after 1.1 billion events. No request failed, and no epoch was aborted.
- **The whole run missed the service levels.** 1.06% of the reads were stale, which fails their p99. The update p99 was 39.9 ms, and events were readable after 1,532 ms at p99.9.
- **Latency was level for 52 minutes, and bad in the last eight**, which had 98% of the stale reads. Before, only four seconds had any. In those last minutes the host withheld up to 8% of the processors' time, against 0.1% as a rule,
  and the generator's own delay rose from 2 ms to 14. So the host is the likely cause, but one run cannot rule out a drift in the nodes.
- **Disk levels off.** It peaked in the second tenth, and then fell steadily.
- **Memory stayed between 11.9 and 14.2 GB.** It rose in the last two tenths, to 3% over its early peak, as epochs ran late. Rows stayed at 1.64 GB until then, so deleted rows left nothing that shows.
- Idle in its second minute, one node used 11.8% of a core, and the others 6.3 to 6.9%. The target is 5.

`0fb32b7d` later let a store keep dead lineage for longer before it compacts. The soak was not repeated, so the disk's figures may be higher now.
