# Figures from before 0.9.0

This was the manual's page on performance until the release of 0.9.0. [The manual](../docs/performance.md) now has only that release's figures. Misses are in bold.

Apart from the main job's full runs, Tidetable's runs were short, and shared a busy machine and its disk with other work. Take those figures as indications.
Unless stated, a figure is from one run of five nodes on eight cores. [The journal](final-figures-0.7.md) has the details.

**Unless another version is named, Tidetable's figures were measured shortly before the release of 0.7.0, and not again on 0.8.0.** An *early* version is one from the development of that release.
In [short runs of the viral load at 1x](cost-of-0.8.md), an early 0.8.0 had about the same latencies and processor time as 0.7.0.

## The main job

The main job is Tidewater, the example that keeps rows for viewers and videos. Its load at **1x** is 2,000,000 events, 200,000 reads and 50,000 updates a second.
The measure is the highest load that meets these service levels, on the worst of the [standard, viral and bot loads](../docs/bench.md). On eight cores the target is 2x, or 500,000 events/s per core.

| service level | limit |
| --- | --- |
| read | p99 under 10 ms, p99.9 under 50 ms |
| update | p99 under 20 ms |
| event sent to readable | p99.9 under 1,000 ms, with no growing backlog |

### Method

    bench/per-core --load standard --scale 1.5 --warmup 90 --seconds 180

This starts five nodes with default settings on eight cores. [The load generator](../docs/bench.md) runs on eight others, and checks the answers. There are 11 million rows in 4,096 partitions, and 80 clients with their own connections. A read that is [marked stale](../docs/guarantees.md#p6-fresh) counts as taking 10 s.

A load counts as held once three runs in a row meet the service levels, each for 180 s and across a checkpoint of every partition.

The full runs used an otherwise idle virtual AMD EPYC Milan, with one disk for all five nodes. Its host is shared, and the host's speed varies.

### Results

**Tidetable misses the target, and no load counts as held on all three loads.** At 1.5x, which is 375,000 events/s per core, seven of nine runs met the service levels. The viral load held. The standard and bot loads each missed one run of three, and so did the standard load at 1.25x.

[The journal](earlier-runs-of-the-main-job.md) lists those runs. A run misses once 0.1% of its reads are stale, and one or two late epochs are enough for that.

The wide load has viewers' rows of 4 KB. **At 0.5x it missed the limit for updates, with a p99 of 33.8 ms.** Four seconds had 59 to 375 ms, for an unknown reason. Read p99 was 7.4 ms and readable p99.9 782 ms, on 5.0 cores, with no stale or wrong answer.

    NODE_OPTIONS="--param N=1024" bench/per-core --load wide --scale 0.5 --warmup 60 --seconds 70

**The Java client's medians miss their targets** of 0.6 ms for a read and 4 ms for an update. They were 1.2 and 4.6 ms, or 1.9 and 5.2 ms with TLS and an account (`NODE_OPTIONS=--tls`). The generator adds about 0.5 ms of each. Both runs met the service levels.

    bench/per-core --load standard --scale 0.5 --viewers 1000000 --videos 100000 --warmup 58 --seconds 10

[What limits the load](what-limits-the-load.md) examines runs at 1.75x and 2x.

### Twice the load

    bench/per-core --load standard --scale 2 --warmup 40 --seconds 180

These runs compare `04e0da1a`, an early 0.9.0, with `cfb39775`, in turn on an otherwise idle virtual AMD EPYC Milan. The older build's runs took 60 s. No answer was wrong, and no request failed. **No run met the service levels,** so 2.5x was not tried.

| load | build | events/s committed, of 4 million | stale reads | update p99, p99.9 | readable p99.9 | cores used |
| --- | --- | --- | --- | --- | --- | --- |
| standard | `cfb39775` | all | **37%** | **26.9**, 49 | **7,242** | 7.2 |
| standard | `04e0da1a` | all | **19%** | **71.2**, 1,384 | **4,293** | 7.8 |
| viral | `cfb39775` | all | **37%** | **30.1**, 68 | **8,225** | 7.3 |
| viral, on a crowded host | `04e0da1a` | **3.5 million** | **95%** | **668**, 1,147 | **38,273** | 7.2 |
| bot | `cfb39775` | **3.0 million** | **100%** | **72.7**, 120 | **39,322** | 7.8 |
| bot | `04e0da1a` | all | **46%** | **55.8**, 229 | **14,615** | 7.7 |

**In the newer build's standard run, updates stalled once for 2 s, and the cause is unknown.** That build tied workers to cores, which may have lengthened such stalls and has been taken out. One standard run of 60 s without it, on `08ce79be`, met a crowded host and had no control. It committed **1.3 million** events a second, with **all reads stale**, an update p99 of **270 ms** and no wrong answer.
The cores are full at this load. [The journal](where-the-time-goes-on-eight-cores.md) shows where their time goes.

### A cold start, and a restart

    IDLE_SECONDS=60 bench/per-core --scale 1 --viewers 1200000 --videos 100000 --warmup 0 --seconds 18

These runs of early versions of 0.9.0 did not check their answers. In the first, the generator's own JVM was warm.

| at 1x | result | target |
| --- | --- | --- |
| the load meets new nodes that have [rehearsed](../docs/deploying.md#warming-up) | fresh after 5 s | 5 s |
| the load meets nodes that have just started | fresh after **12 and 13 s** | 5 s |
| a node is killed, and starts again on two cores of its own | 0.4 and **0.55** seconds' worth of stale reads | 0.5 |
| it starts again on the same eight cores | from 0 to **15**, by how crowded the host was | 0.5 |

[The journal](cold-nodes.md#results) has each run, and also an overload and a first query.

### Against Flink and Valkey

    bench/peer/run --scale 0.05 --warmup 20 --seconds 180

[The peer](../bench/peer) is the same job on Flink 2.3 and Valkey, under the standard load on eight cores of an EPYC Milan. Its updates wait for three fsyncs, as Tidetable's do, but it stores no events and its other promises are weaker. We [tuned the peer ourselves](peer.md), and ran it on an earlier day. Times are in milliseconds.

| load | seconds | service levels met | read p99, p99.9 | update p99 | readable p99.9 | cores used |
| --- | --- | --- | --- | --- | --- | --- |
| 0.05x | 180 | yes | 7.1, 20.9 | 17.7 | 832 | 4.3 |
| 0.05x | 180 | yes | 6.6, 24.2 | 15.5 | 950 | 4.2 |
| 0.05x | 180 | **no** | 6.4, **54.0** | 13.6 | 844 | 3.9 |
| 0.075x, rows not checked | 35 | **no** | 7.5, 11.8 | **21.2** | 803 | 5.4 |

So the peer's highest load is about 0.05x, or 12,500 events/s per core. Its worst seconds come when Valkey rewrites its files.

## Work beside the main job

The target is that other work makes no read stale at 1x. This script does not check the load's answers.

    bench/beside --scale 1 --warmup 40 --settle 70 --each 3 --bulk-events 1000000 --most 40 --work rest,ranked,unranked,filter,export,ingest,backup
    bench/beside --scale 1 --warmup 40 --settle 70 --most 45 --work rest,add,drain

| work, in order | seconds | stale reads |
| --- | --- | --- |
| none, in each run | 3, 4 | 0 |
| the first top 100 by a ranked field | **timed out at 10** | **13.3%** |
| top 100 by an unranked field | **4.5** | 0 |
| a filter that no row passes, twice | **2.3, 1.0** | 0 |
| export of 10 million rows | 15.0 | 0 |
| ingest of a million events | 7.3 | 0 |
| first backup, to a folder | 15.0 | 0 |
| adding a node with two more cores, until it has 80% of the largest share | 20.8 | **2.4%** |
| draining a node just after that | 10.9 | **11.3%** |

The zeros depend on the order, because a cluster's first long scan is the costly one. **A backup that comes first [makes reads stale too](#backups).**

## Failures

No answer was wrong in these runs, no old read went unmarked, and no Java request failed.

    taskset -c 0-7 bench/weather --seconds 60 --seed 1 kill-10

This repeats a fault on 15 nodes under 0.005x. A Redis read counts as bad if it is refused or takes over 50 ms.

| fault | seconds | stale reads | target | bad Redis reads | longest wait for an epoch |
| --- | --- | --- | --- | --- | --- |
| `calm`: none | 60 | 0 | | 0.34% | 0.58 s |
| `kill-10`: a node dies every 10 s | 60 | 0 | under 0.5% | **4.8%** | 0.78 s |
| `controller`: the controller dies every 20 s | 60 | **1.4%** | under 1% | **7.3%** | 1.0 s |
| `pauses`: a node stops for 200 to 900 ms, every 1 to 2 s | 60 | **8.0%** | under 2% | **9.6%** | 1.3 s |
| `producer`: a producer stops for 2 s in every 5 | 40 | 0 | 0 | **1.2%** | 0.58 s |
| `slow-disk-50`: one node's fsyncs take 50 ms more | 50 | 0.48% | | 2.7% | 1.0 s |
| `rolling`: six nodes restart in turn | 120 | **0.1%** | 0 | **1.9%** | 0.93 s |

A silent producer's waiting events do not count towards staleness. The slow disk's node was fenced after about 7 s. Update p99 then fell from 105 ms to **40 ms**, where the target is the 29 ms of `calm`.

    taskset -c 11-15 bin/tidetable scenario dead-node --server-cores 0-10 --scale 1.5 --warmup 60 --seconds 45

This kills one of seven nodes, on 11 cores, at 1.5x.

| | run 1 | run 2 | target |
| --- | --- | --- | --- |
| stale reads at the death, in seconds' worth of reads | **0.68** | 0.19 | under 0.2 |
| the same, in the whole run | **10.3** | 0.19 | |
| longest wait for an epoch | **5.6 s** | 0.79 s | 0.8 s |
| update p99 under 20 ms again | **never** | **after 28 s, at times** | after 2 s |
| three copies again after | 19 s | 18 s | |

The generator was short of cores, and update p99 was 20 to 118 ms even before the death.
**In run 1, all epochs and updates stalled for most of 8 s, while reads went on. The cause is unknown.** Other clusters shared the disk, but the stall began a second after the repair ended, so Tidetable is not ruled out.

    taskset -c 28-31 bin/tidetable scenario dead-wide-node --server-cores 12-27

This was measured on an early 0.8.0. It kills one of nine nodes, on 16 cores, under 75,000 events a second, and deletes its data. The node held 9.4 GB, and its oldest checkpoint was ten minutes old.

| | one run |
| --- | --- |
| every partition served again after | 1.8 s |
| longest wait for an epoch | **1.4 s** |
| stale reads in the whole run, in seconds' worth of reads | **0.76** |
| slowest read, and slowest update | 52 ms, 979 ms |
| update p99 over five minutes | **36 ms** |
| three copies again after | 56 s |

## A fleet

These figures are of an early 0.9.0, each from one run on [virtual machines](../docs/fleet.md) with TLS. Their hosts differ twofold in speed, and their traffic goes through tunnels that use their own cores. [The journal](where-the-time-goes.md) shows where the time went.

| | ten times the events | all of 1x | wide rows |
| --- | --- | --- | --- |
| servers | 30, with 4 cores | 68, with 2 cores | 64, with 5 cores |
| load | viral | standard | 200 GB of rows |
| events, reads and updates a second | 20 million, 20,000, 5,000 | 2 million, 200,000, 50,000 | 2 million, 20,000, 5,000 |
| faults | one slowed, one killed | one killed | one killed |
| stale reads, where the target is 0.5% | **10%** | **74%** | 0.02% |
| median ms from tick to commit | 277 | 622 | 131 |
| read p99 of the median load machine and second, and [a bare probe's](../bench/TailProbe.java) | 18 ms, 9 ms | **43 ms**, 21 ms | 9 ms |
| the same for updates | 46 ms, 23 ms | 118 ms, 34 ms | 29 ms |
| three copies again after | 16 s | 15 s | 37 s |
| wrong answers | 0 | 0 | 0 |

- **Thirty servers have little slack at 20 million.** Without a fault, one run of 60 s had no stale read. They commit about 30 million at most.
- **Two cores are too few for 3,700 requests a second on such machines.** Packets took half of the cores, and the job 3%. An early 0.7.0 had [3% stale](fleet-of-0.7.md) on other hosts.
- With the wide rows, reads were fresh 59 s after all servers had been killed and started.

Larger clusters were only simulated, with `simulator/simulate scale 1000 4096`, for four epochs and without the job's work or reads. With the updates of 1x, 1,000 nodes commit an epoch in 89 to 94 ms (target 200), and 140 to 250 ms after a node's death (target 700). Real fleets took about twice the simulator's time.

## Redis and HTTP

    bench/valkey --dir DIR --seconds 1.5 --warmup 6

This reads three fields of 100,000 rows over 50 connections to one warm node, and to one Valkey process without persistence. The rates were timed three times, and the fetches once.

| | Tidetable | Valkey | target |
| --- | --- | --- | --- |
| `HMGET` in pipelines of 32, thousands per processor second | **407, 410, 478** | 580, 975, 707 | as Valkey |
| single `HMGET`, likewise | **29, 39, 39** | 93, 97, 107 | half of Valkey |
| 500 keys by `TT.MGET` or `MGET`, redis-py: median, p99 | 1.18, 1.71 ms | 0.86, 1.22 ms | median of 2 ms |
| the same, ioredis | 1.06, 3.27 ms | 0.71, 3.61 ms | median of 2 ms |
| 500 keys by `POST /v1/read`, Python | 3.13, 6.33 ms | | |

Beside 1x, on an early 0.7.0, redis-py's fetch had **a p99 of 12.6 ms** (target 10).

The main job's targets are 1.5x with all reads through Redis, and 0.75x through HTTP. **No run met the service levels through either port,** though no answer was wrong.

    bench/per-core --scale 1.5 --warmup 90 --seconds 30 --redis-share 1    # or --http-share 1

| readers, load | warm-up, run in seconds | read p50, p99 in ms | update p99 in ms | stale reads |
| --- | --- | --- | --- | --- |
| Redis, 1.5x | 90, 30 | 3.8, **18.6** | **21.2** | 0.1% |
| Redis, 1x, on nodes still behind from their start | 70, 25 | **stale** | **465** | **100%** |
| HTTP, 0.3x | 22, 20 | 3.3, **35** | **26** | 0 |
| HTTP, 0.5x | 8, 16 | 4.1, **42** | **46** | 0 |
| HTTP, 0.75x | 4, 8 | 3,080, **stale** | **82** | **4%** |

The last four ran in order on one cluster, with `--viewers 1000000 --videos 300000`.

    bench/posts --warmup 5 --seconds 4 1x32x128 100x16x64 10000x8x8

One HTTP port of a new cluster took 8,400 events/s in posts of one event, 207,000 in posts of 100, and 1,288,000 in posts of 10,000.

## Kafka

    bench/data-rates kafka --size 10 --rate 2000000 --warmup 70 --seconds 40

The target is 2,000,000 JSON events a second on 10 million keys, with no stale read. The nodes kept up on 4.4 cores with no wrong row, but **5.7% of reads were stale.** Four epochs in a row were slow, for an unknown reason. Events were readable after 517 ms at the median, and 1,793 ms at p99.

    bench/data-rates kafka --history 15000000 --rate 50000 --seconds 10

These runs left a backfill's lag out of the stale mark, as [`backfill=first`](../docs/kafka.md#backfill) does.

| backfill of 15 million events | live after | events/s | stale reads |
| --- | --- | --- | --- |
| a new cluster | 21.6 s | 740,000 | **2.3%** |
| a warm cluster | 14.9 s | 1,050,000 | **1.7%** |
| warm, beside a live producer | 12.9 s | 1,205,000 | 0 |

## Ingest, export and import

    bench/data-rates files

This ingests 5 million events (498 MB), then exports and imports their million rows (401 MB). Each whole command was timed three times on one cluster, which was cold for the first ingest. No row was wrong.

| | runs | target |
| --- | --- | --- |
| ingest, thousand events/s | **363, 484, 552** | 1,000 |
| export, MB/s | **189, 198, 160** | 200 |
| import, MB/s | **84, 109, 110** | 200 |

## Queries

On 11 million rows beside 1x, the targets are 10 ms for a top 100 by a ranked field, and a second for any other query. **The [queries timed above](#work-beside-the-main-job) missed them.**
Ranked queries after the first were timed only on [an early 0.7.0](background-work.md#measurements), where two runs had medians of **17 and 13.3 ms**.

## Backups

    bench/backup-rates folder shared s3://BUCKET/PATH

On an early 0.7.0, a first backup of 4.4 million rows (547 MB) took 3.3 and 4.5 s to a folder, 5.1 and 5.7 s to a shared folder, and 5.3 and 8.2 s to a local bucket. Three restores took 17.2, 20.4 and 20.9 s.

A backup [needs spare capacity](#work-beside-the-main-job). With `--beside 1`, on that version, **22% of reads were stale** during a first backup and **1.4%** during the next. All were stale when the nodes and the load had only just started.

## Cold rows

An early 0.7.0 held 600,000 rows of 4 KB, a tenth of them active, under 400,000 events and 40,000 reads a second. One read in ten was for a dormant row. Read p99 was 9.4 ms and update p99 **22 ms**, against 8.1 and **21 ms** with the active rows alone and a quarter more load. [The journal](cold-rows.md) has the settings.

## Several jobs

On [an early 0.7.0](jobs-in-processes.md#measurements), an idle job of 256 partitions took 240 to 390 MB and 0.06 to 0.13 cores on each node, and 0.07 cores more on its controller. Where cores are short, one job's restarts can double another's latencies and make some of its reads stale.

## Timers and outputs

`experiments/paired-engines` times the engine alone on one thread, here in three rounds. Tidewater took 533 to 726 ns an event, its standby included, and 1,140 to 1,579 ns with an output of every event. A job that sets a timer for most events took 1,145 to 1,195 ns. The sessions example, on event time, took 8,930 to 9,782 ns.

    bench/timers --scale 0.5 --timers 100000 --pending-timers 1000000

On an early 0.5.0, 100,000 timers fired a second, at most 550 ms late, and the load beside them met its service levels. With ten million timers pending, **1% of reads were stale and update p99 was 23 ms.**

    bench/outputs

An early 0.5.0 sent 200,000 records a second to Kafka beside 0.5x, but **12% of reads were stale and update p99 was 36 ms.** Beside 0.1x on ten cores, that rate met the service levels in [one run of two](outputs.md).
