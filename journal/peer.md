# The peer: Flink and Valkey

The goal is stated against Flink with a fsynced, replicated Valkey, at 80,000 events/s per core. That figure was derived from a lighter job, with no service levels.
[bench/peer](../bench/peer) runs the whole job under the same load as Tidetable. Its README says what it does not promise.

## How it was tuned

| choice | why |
| --- | --- |
| Records and rows are byte arrays, changed in place, with object reuse | Serializing is a copy, and an event makes no garbage in the old generation. |
| Tallies by video are added up for 200 ms before the second shuffle | The most that fits, with the 500 ms below, in the 1,000 ms until an event is readable. |
| A row is written 500 ms after its first change, in `MSET`s every 5 ms | It coalesces as a flush each interval would, without a burst in front of the reads. |
| The job and the moderators write different keys | So Flink can use `MSET` on packed values, and not one `HSET` for each row. |
| Flink's subtasks match the shards | Each has one connection, and full batches. |
| One `WAITAOF` for all of a connection's updates that fell due meanwhile | It blocks its connection. |
| Checkpoints every 5 s, a full snapshot every 3 minutes, staggered rewrites in Valkey | Reads do not wait for checkpoints, so they can be rare. |
| Flink at a lower priority | Its work delays only events. |

These were chosen by reasoning. Three things were tried both ways, in single short runs on cores that other work often filled:

- **`WAITAOF` with no timeout** left one update waiting 917 ms. A replica seems to report a finished fsync only when asked, or once a second. Asking again every 2 ms brought the
  longest wait to 43 ms, with p99 much the same (25 and 22 ms).
- **Sixteen connections for each subtask's writes.** Valkey took about eight turns of its loop to read one large `MSET`, so we guessed that one connection was the limit. At 0.1x on two shards
  the median read went from 1.9 to 3.2 ms, and update p99 stayed at 44 ms. It was not kept.
- **Shards.** Each adds three processes that fsync all the time. Two are better than four at 0.05x, and worse at 0.1x. Four was the default.

## First figures

Real processes on six cores, with the load on two more, at the standard skew. Those cores were otherwise almost idle, but other work shared the disk and the rest of the machine. Each is one
run of 8 to 15 s on fewer than Tidewater's 11 million rows, mostly too short to meet a rewrite or a full snapshot, so they are indications. No row was wrong.

| scale | shards | million rows | held | read p99, ms | update p99 | readable p99.9 | cores: Flink, primaries, replicas | MB/s to disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.05x | 2 | 1.1 | yes | 6.0 | 15.8 | 815 | 0.7, 0.8, 0.9 | 108 |
| 0.05x | 4 | 1.1 | no | 10.4 | 20.4 | 795 | 0.8, 1.1, 1.2 | 121 |
| 0.1x | 2 | 2.1 | no | 9.2 | 44.0 | 913 | 1.0, 1.1, 1.3 | 186 |
| 0.1x | 3 | 3.3 | no | 8.8 | 28.8 | 815 | 1.0, 1.3, 1.4 | 200 |
| 0.1x | 4 | 5.5 | no | 7.7 | 22.9 | 844 | 1.1, 1.5, 1.8 | 218 |
| 0.2x | 4 | 4.4 | no | 18.8 | 80.4 | 959 | 1.7, 1.8, 2.3 | 345 |

At 0.2x it still keeps up, with 69,000 events/s for each core that it uses, which is near the derived figure. The service levels give way long before that, the update's first.
Valkey takes 70% of the processor time: nearly every viewer's event rewrites a whole row in three processes, and requests wait behind those writes and their fsyncs on one thread.

The viral and bot loads were run only for their rows, which were right. With one penalty in the job changed from 10 to 11, the check found 1,156 wrong rows in a five-second run.

## At full size, as first set up

These ran in this order on one AMD EPYC Milan, at `5d25084`, for 180 s each:

    bench/peer/run --scale 0.1 --warmup 30 --seconds 180
    bench/per-core --load bot --scale 0.5 --warmup 90 --seconds 180

| system | load | held | read p99, p99.9 | update p99 | readable p99.9 | cores used |
| --- | --- | --- | --- | --- | --- | --- |
| peer | standard, 0.1x | no | 90, 1,360 | 479 | 2,736 | 6.2 |
| Tidetable | bot, 0.5x | yes | 7.4, 14.0 | 17.8 | 950 | 4.5 |
| peer | standard, 0.05x | no | 8.3, 158 | 30.2 | 954 | 4.4 |
| Tidetable | viral, 0.5x | yes | 7.3, 11.1 | 19.7 | 840 | 4.9 |
| peer, while the host withheld its cores | standard, 0.025x | no | 12.4, 143 | 39.7 | 1,065 | 3.3 |
| Tidetable | standard, 0.5x | yes | 7.0, 9.4 | 13.6 | 700 | 4.3 |

So Tidetable held ten times a load that the peer missed, in about as many cores. Its worst 10 s had an update p99 of 37 ms with the bot, and 30 with the viral load.

We guessed that a lighter load, on a host that gave its cores, would hold. It did not: [down to 0.005x](earlier-benchmarks.md#against-flink-and-valkey-on-milan) the read p99.9 stayed near 124 ms,
and the longest read took 177 to 205 ms. So the pause does not come from the load.

## The pause of 124 ms

Only one kind of work does not shrink with the load: Flink's full snapshot, 600 MB for each of four subtasks. It was written to the disk that Valkey uses, and fsynced at its end.
With `appendfsync always`, Valkey fsyncs on the thread that answers reads, so reads waited for Flink's 600 MB.

In a run at 0.005x on a busy machine, Valkey's latency monitor blamed only `aof-fsync-always`, for 317 ms, and the longest read took 317 ms. The slow seconds fell where the folder of checkpoints grew.
Flink's collector paused for up to 570 ms, at other times. Valkey did not fork, and the generator was 2.5 ms late at p99.

An operator puts checkpoints in an object store. The peer now puts them in `/dev/shm`, which costs it less than that would. Updates still wait for three fsyncs.

## The highest load

Then the update's p99 was the limit. These ran on a Milan that ran nothing else, at full size, for 35 to 45 s each. They left out the check of the rows, and are too short for a rewrite.

| scale | shards | collector | a moderator's connections to a shard | held | read p99, p99.9 | update p99 | readable p99.9 | cores used |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.025x | 2 | ZGC | 1 | yes | 3.9, 5.3 | 11.0 | 782 | 2.7 |
| 0.05x | 2 | parallel | 1 | no | 6.0, 8.7 | 23.7 | 1,712 | 3.3 |
| 0.05x | 4 | parallel | 1 | no | 5.3, 13.4 | 23.3 | 938 | 4.5 |
| 0.1x | 3 | parallel | 1 | no | 8.6, 11.6 | 37.6 | 872 | 5.5 |
| 0.1x | 4 | ZGC | 1 | no | 12.3, 20.6 | 50.4 | 877 | 6.5 |
| 0.1x | 6 | ZGC | 1 | no | 9.2, 16.0 | 32.5 | 848 | 6.6 |
| 0.05x | 3 | ZGC | 8 | yes | 5.7, 8.3 | 15.6 | 791 | 4.8 |
| 0.075x | 3 | ZGC | 8 | no | 7.5, 11.8 | 21.2 | 803 | 5.4 |

- **A pool for each moderator.** `WAITAOF` blocks its connection, so an update often waited out the one before it. With eight connections, update p99 at 0.05x fell from 23 to 16 ms. The shards and the collector changed in the same step.
- **ZGC.** It costs about 0.6 cores. We put the 1,712 ms down to a pause of the parallel collector, but that run kept no log of it.
- **Three shards** did about as well as six, on a core less.

With those, 0.05x [held two full runs of three](figures-before-0.9.md#against-flink-and-valkey). The slow reads came late in each run, when Valkey rewrites its files, and its monitor blamed forks (up to 33 ms), fsyncs (93 ms) and commands (75 ms).

Not tried: a disk for each Valkey process, and separate servers for the job's rows and the moderators'. Either might raise the load, though at 0.1x the peer already uses 5.5 to 6.6 of its eight cores.
