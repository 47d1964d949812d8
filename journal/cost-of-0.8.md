# What the fixes of 0.8.0 cost

## With buffers that are given back after a burst, at 1x

The command and the kind of machine are those under "With the heap's guard". All six runs held the service levels, with no wrong answer and no stale read.

| | 1a965caa (0.7.0) | f3d171d9 |
| --- | --- | --- |
| read p99, ms | 2.66, 2.78, 2.69 | 2.72, 2.69, 2.62 |
| update p99, ms | 7.9, 8.2, 8.4 | 8.6, 8.3, 8.5 |
| freshness p99, ms | 623, 627, 627 | 635, 627, 627 |
| CPU seconds of nodes and generator | 1,495, 1,411, 1,387 | 1,426, 1,420, 1,414 |

The median update p99 is 4% higher, and just above the old build's range. The other medians lie within it.

## Before that fix, at 1x

The command and the kind of machine are those of the next section. No run had a wrong answer or a stale read. The first run of 0.7.0 missed the update limit, and the other five held the service levels.

| | 1a965caa (0.7.0) | ae8bc8c2 |
| --- | --- | --- |
| read p99, ms | 9.86, 2.90, 2.64 | 4.45, 2.75, 2.77 |
| update p99, ms | 22.8, 9.1, 8.3 | 12.9, 9.3, 9.0 |
| freshness p99, ms | 680, 643, 627 | 647, 643, 635 |
| CPU seconds of nodes and generator | 1,544, 1,466, 1,426 | 1,448, 1,444, 1,474 |
| seconds for which the cores waited for their host | 119, 76, 8 | 15, 6, 8 |

Each median of the new build lies within the old build's range. That range is wide, so a cost of a few percent would not show.

## With the heap's guard, at 1x

    taskset -c 16-31 bin/tidetable scenario viral --server-cores 0-15 --scale 1 --warmup 45 --seconds 25

This has 11 million rows. The two builds ran in turn, on 32 virtual cores that ran nothing else. All six runs held the service levels, with no wrong answer.

| | 1a965caa (0.7.0) | 78878974 |
| --- | --- | --- |
| read p99, ms | 2.96, 2.75, 2.72 | 2.80, 2.64, 2.78 |
| update p99, ms | 9.6, 8.6, 8.7 | 8.8, 8.5, 8.6 |
| freshness p99, ms | 643, 639, 631 | 639, 635, 635 |
| CPU seconds of nodes and generator | 1,567, 1,465, 1,452 | 1,481, 1,439, 1,495 |

The median processor time is 1% higher, which is within the old build's range.

## The first fixes, at 0.5x

    taskset -c 16-27 bin/tidetable scenario viral --server-cores 0-11 --scale 0.5 --viewers 2000000 --videos 200000 --warmup 40 --seconds 25

The two builds ran in turn, on 32 virtual AMD EPYC cores that ran nothing else. All six runs held the service levels, with no wrong answer.

| | 1a965caa (0.7.0) | 1eb25956 |
| --- | --- | --- |
| read p99, ms | 3.1, 3.3, 3.0 | 2.8, 5.5, 3.3 |
| update p99, ms | 9.7, 10.6, 10.0 | 10.0, 14.1, 10.9 |
| freshness p99, ms | 606, 606, 610 | 610, 623, 602 |
| CPU seconds of nodes and generator | 982, 886, 927 | 916, 931, 945 |
| seconds for which the cores waited for their host | 9, 2, 1 | 11, 32, 9 |

Processor time is unchanged. The median update p99 is 8% higher, and just above the old range. The new build's runs also waited longer for their host, so these runs cannot tell whether the fixes caused that.

1eb25956 has the fixes of cold rows, feeds, sessions and renamed fields. It lacks the guard that keeps a job's code from ending its process. Kafka, HTTP, backups and `ingest` were not measured.
