# Cold heirs, or one that replays all the time

An heir keeps a partition on disk alone, and loads it when the owner dies. The alternative has the first heir follow every commit, as a shadow does.
[experiments/hot-heirs](../experiments/hot-heirs) has that patch against `00944c4`, and the commands.

Measured on real processes: seven nodes with one worker each on seven cores, 4.4 million rows, and 300,000 events a second. The killed node's replay debt was at
its default limit of 4 s. The two builds ran alternately, three times each, and figures are in the order of the runs. Other work shared the cores and the disk, so the times are
rough. No run had a wrong answer.

| | cold | hot | cold, with next to no rows |
| --- | --- | --- | --- |
| kill until the status shows all partitions serving, s | 2.6, 2.6, 3.5 | 1.6, 1.9, 4.2 | 1.3, 1.8, 2.3 |
| longest time without an epoch, s | 3.5, 3.4, 4.2 | 2.9, 3.1, 6.0 | 1.8, 2.4, 2.5 |
| memory for rows, MB | 1,428, 1,376, 1,459 | 2,750, 2,745, 2,757 | 9 |
| cores when healthy, compilers left out | 1.85, 2.13, 1.82 | 2.67, 2.83, 2.19 | |

In the median, a hot heir serves 0.7 s sooner and resumes epochs 0.4 s sooner. It takes 1.9 times the memory, and 1.4 times the processor time.

- Most of a failover is not loading. With nothing to load it still took 1.8 s, and a hot heir cannot get below that. That part was not broken down; it holds
  the expulsion, new terms and log segments for 1,750 partitions, and the delay of the status itself.
- The slowest run of all was a hot one. A likely cause, not confirmed: followers work at background priority, so they fall behind when the cores are short.
- The patch is not the best hot heir that could be built. It reads each epoch's lineage back from disk (0.25 to 0.35 cores), and the first heirs of a node's partitions were only three of the six others.
  The replay alone would cost about 0.1 cores here, by [the engine's 330 ns an event](lineage-or-source.md). Nothing would save the memory.

## Decision

Heirs stay cold. Rows are what fills a machine, and doubling them to save under a second is a poor trade. The fixed part of a failover is the thing to shorten.
The answer may differ for a node with many gigabytes of wide rows, where loading is most of the time; that was not measured with hot heirs.

This was later reversed: see [standbys](standbys.md).
