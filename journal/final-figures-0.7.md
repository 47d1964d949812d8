# The final figures of 0.7.0

These are the details behind [the figures of that release](figures-before-0.9.md), apart from the main job's full runs. "The final build" is `c2bc68c2`; only fixes of bugs followed it.
Steal is the processor time that the host withheld, from `/proc/stat`. A trial is a series of runs on cores set aside for it. The machine's other cores were busy, and used the same disk.

## The engine, Kafka and files

All of c2bc68c2, five nodes on eight cores of a virtual EPYC Turin. The machine's other half was overloaded (load about 250-390), and used the same disk. **One run each unless more values are given; no run was dropped; no control on 0.6.0.** Steal is summed over the nodes' eight cores for the whole trial; "disk" is the whole device's mean.

### Work beside 1x (target: no stale read)
`bench/beside --scale 1 --warmup 40 --settle 70 --each 3 --bulk-events 1000000 --most 40 --work rest,ranked,unranked,filter,export,ingest,backup` (178 s, steal 14 s, disk 160 MB/s), and
`bench/beside --scale 1 --warmup 40 --settle 70 --most 45 --work rest,add,drain` (171 s, steal 10 s, disk 300 MB/s). 11 million rows. This script does not check the load's answers.

| work, in order | time | stale reads |
| --- | --- | --- |
| none (both runs) | 3 s, 4 s | 0 |
| **the first ranked top 100** | **timed out at 10 s** | **13.3%** |
| top 100 by an unranked field | 4.5 s | 0 |
| a filter that no row passes | 2.3, 1.0 s | 0 |
| export of 10 million viewers | 15.0 s | 0 |
| ingest of a million events | 7.3 s | 0 |
| first backup, to a folder | 15.0 s | 0 |
| adding a node with two cores of its own, until it has 80% of the largest share | 20.8 s | **2.4%** |
| a drain just after that | 10.9 s | **11.3%** |

**The zeros depend on the order:** a cluster's first long scan is the costly one. In a rehearsal before the final build, the backup came first, made 10.5% stale and had not ended after 25 s; two traced runs agreed. Later ranked queries (target 10 ms) were not timed on this build. With no other work: 4.9-6.0 cores (target 4), about 170-260 ms from tick to commit (150).

### Workers' time for an event (target 3.5 times Kernel.java, goal 2.5)
In the second run above the workers took 1.77, 1.65 and 1.61 cores in three windows of 10 s: 805-885 ns an event, standbys, updates and checkpoints included. Kernel.java took 290 ns on the same cores just before: **2.8-3.1 times**. (First run: 1.58, 1.58, 1.63 cores.)
Caution: the kernel suffers much from a crowded host. Against its 192 ns on a quiet one, the same figures would be 4.2-4.6 times. No quiet pair was taken.

### The engine alone, ns an event with its standby
`experiments/paired-engines`, one thread's processor time, a quarter of the usual size (an eighth for the last two rows), median of 12 epochs, three rounds in turn, steal 1 s. Only the standby's digests are checked.

| job | ns |
| --- | --- |
| Kernel.java, full size | 337, 485, 371 |
| Tidewater (twice a round) | 576, 534, 533, 726, 673, 636 |
| both keys UUIDs | 748, 750, 977 |
| a UUID and a URL of 44-80 bytes | 868, 741, 731 |
| Trending | 806, 833, 811 |
| Tidewater with an output of every event | 1,579, 1,140, 1,257 |
| a timer on batch time that most events set | 1,154, 1,145, 1,195 |
| Sessions (event time, 1 s of lateness) | 8,930, 9,166, 9,782 |

### Kafka (target: 2M/s of JSON, 10 million keys, no stale read): MISSED
`bench/data-rates kafka --size 10 --rate 2000000 --warmup 70 --seconds 40` (steal 7 s): kept up on 4.4 cores, no wrong row, but **5.7% of reads stale** (203 of 3,543). Due to readable: p50 517, p99 1,793, most 2,141 ms.
Epochs took 116-297 ms, except four in a row (565, 1,232, 866, 387). Their cause was not traced. An earlier build had no stale read in one run of 20 s.

`bench/data-rates kafka --history 15000000 --rate 50000 --seconds 10` (steal 18 s with the next section), no wrong row:

| backfill of 15 million events | live after | events/s | stale reads |
| --- | --- | --- | --- |
| a new cluster | 21.6 s | 740,000 | 2.3% |
| a warm cluster | 14.9 s | 1,050,000 | 1.7% |
| warm, beside a live producer | 12.9 s | 1,205,000 | 0 |

### Ingest, export and import (aims: 1M events/s, 200 MB/s): all missed at this size
`bench/data-rates files`: 5 million events (498 MB), 993,363 rows (401 MB), files on the nodes' disk, whole commands, three runs on one cluster (the first ingest meets cold nodes), no wrong row.
Ingest 363,000, 484,000, 552,000 events/s. Export 189, 198, 160 MB/s. Import 84, 109, 110 MB/s.

### The wide load at 0.5x (target: held): MISSED
`NODE_OPTIONS="--param N=1024" bench/per-core --load wide --scale 0.5 --warmup 60 --seconds 70` (steal 14 s): no wrong answer, no stale read, read p99 7.4 ms, **update p99 33.8** (limit 20; four seconds had 59-375, cause not traced), readable p99.9 782, 5.0 cores, 168 ms from tick to commit. Too short to checkpoint every partition.

### Not measured on this build
`bench/timers`, `bench/outputs` and `bench/posts` on a cluster; files at `--size 10`; sixteen cores.

### Above 1.5x (910fe9ae, traced, answers unchecked; journal/what-limits-the-load.md)
Standard 1.75x: no stale read in 84 s (compilers had other cores in the warm-up). Standard 2x: kept up in 5.9-7.1 cores, stale reads in 14 of 80 s; eight of nine late epochs waited for the shared disk, one for two major collections.

## The Java client's medians

Java medians at 0.5x on c2bc68c2: `bench/per-core --load standard --scale 0.5 --viewers 1000000 --videos 100000 --warmup 58 --seconds 10`, and the same with `NODE_OPTIONS=--tls` (the admin's account).
**One run of 10 s each, on a tenth of the rows.** Every answer was right, and all service levels were met. The compilers still took 0.3 cores, and the machine's other 16 cores had a load of about 300.

| | read median (target 0.6), p99 | update median (target 4), p99 | cores | steal, all 32 cores, about 107 s | disk written meanwhile |
| --- | --- | --- | --- | --- | --- |
| plain | **1.2**, 6.1 | **4.6**, 16.9 | 5.2 | 14 s | 7.5 GB |
| TLS and an account | **1.9**, 7.1 | **5.2**, 14.7 | 5.3 | 13 s | 8.5 GB |

Both targets are missed. About 0.5 ms of each figure is the generator's tick. The read p99 suggests that the nodes gathered for part of the time.

The two causes of missed tails at 1.5x-2x, and how to see them, are in journal/slowest-hundredth.md. Steal of 0.01-0.02 cores can be enough to lose update p99.

## Failures and fleets

### Recurring faults. Final build c2bc68c2

`taskset -c 0-7 bench/weather --seconds S --seed 1 NAME`: 15 fresh nodes on 8 cores, 4,096 partitions, the quick compiler only, 0.005x of Tidewater. A second such cluster ran on 8 other cores, and soak tests used the same disk.
**One run each.** No answer was wrong, no read was old and unmarked, and no Java request failed. A Redis read is bad if it is refused or takes over 50 ms. Steal is of the whole machine.

| fault | S | stale reads | target | 0.6.0 (another day) | bad Redis reads (refused) | longest time without an epoch | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` | 60 | 0 | | | 0.34% (0) | 0.58 s | 31 s in 91 |
| `kill-10` | 60 | 0 | under 0.5% | 13 to 31% | **4.8%** (0) | 0.78 s | 14 in 92 |
| `controller` | 60 | **1.4%** | under 1% | 9% | **7.3%** (0.9%) | 1.0 s | 14 in 92 |
| `pauses` | 60 | **8.0%** | under 2% | 25 to 29% | **9.6%** (8.1%) | 1.3 s | 31 in 90 |
| `producer` (a narrower P6, and no gain) | 40 | 0 | 0 | 24% | **1.2%** (0) | 0.58 s | 7 in 74 |
| `slow-disk-50` | 50 | 0.48% | | | 2.7% (0.7%) | 1.0 s | 16 in 89 |
| `rolling`, six nodes | 120 | **0.1%** | 0 | 0.2 to 0.7% | **1.9%** (0.1%) | 0.93 s | 26 in 171 |

- `slow-disk-50`: fenced after about 7 s. Update p99 of a second was 105 ms until then. From second 11 on it was **40 ms** in the median second, against 29 in `calm` (target: as in calm within 10 s).
- `rolling`: no node owned over 1.32 shares (target 1.5). A node stopped in 6 to 8 s, and the next could be restarted 13 to 19 s later. The stale reads came while the controller was stopping.
- Nobody was fenced in `calm` or `pauses`.
- Not of the final build (journal/a-controllers-death.md): `controller` 1.6, 1.1, 1.5 and 1.8%, and 1c6006eb beside the last 5.7%; `kill-10` 0 and 0.1%; `pauses` 4.7%.
- Not measured: what a node writes when it comes straight back with its disk.

### One of seven nodes dies at 1.5x. Final build

`taskset -c 11-15 bin/tidetable scenario dead-node --server-cores 0-10 --scale 1.5 --warmup 60 --seconds 45`: 11 million rows, **11 cores for the nodes where the target assumes 14**, and 5 for the generator, which was itself a bottleneck.
No wrong answer, failed request or old unmarked read in either run.

| | run 1 | run 2 | target | 0.6.0 at 0.5x |
| --- | --- | --- | --- | --- |
| stale reads at the death, as seconds' worth of all reads | **0.68** | 0.19 | under 0.2 | 1.2 to 2 |
| the same, whole run | **10.3** | 0.19 | | |
| longest time without a new epoch, whole run | **5.6 s** | 0.79 s | 0.8 s | 0.8 to 1.4 s |
| update p99 under 20 ms again | **never** | **after 28 s, in single seconds** | after 2 s | after 21 s |
| three copies again after | 19 s | 18 s | | |
| steal, whole machine and trial | 24 s | 13 s | | |

Update p99 of a second was already 20 to 118 ms before the death, so this setup cannot show that target.
**In run 1, all epochs and updates stalled for most of 8 s, beginning 20 s after the death, while reads went on. The cause is unknown.** Other clusters shared the disk. It began a second after the repair ended, so the product is not ruled out. Run 2 had a disk probe, and no stall.

### Larger clusters, simulated. Final build

`simulator/simulate scale N 4096 1000`: 75 µs a packet, 1,000 streams, four epochs each. It leaves out the job's work, reads and slow hosts; real fleets took about twice the simulator's time.

| nodes | ms from tick to commit, events alone | with the updates of 1x | target | packets that the controller sends for an epoch | from a kill to the next epoch |
| --- | --- | --- | --- | --- | --- |
| 300 | 101 to 104 | 109 to 116 (0.6.0: 237) | 150 | 1,616 | 0.5 s |
| 1,000 | **3,280 to 4,305** | **3,658 to 3,770** | none | 22,697 | 5.5 s |

A thousand such nodes do not keep up: the controller's packets fill its core at about 600 nodes. (An earlier build of 0.7.0 gave 2,600 ms; the rise was not traced.)

### A fleet. **From an earlier build of 0.7.0** (baf4c0a7); not repeated on the final build

Method: docs/fleet.md. All details: journal/fleet-of-0.7.md#the-figures-of-the-last-fleet. 68 two-core servers (8 GB) and 32 four-core load machines, virtual, on shared hosts, linked by software tunnels.
1x of Tidewater, 11 million rows of N = 32, default settings, TLS, an eighth of the reads through Redis. One run of 180 s each, with one server killed halfway. The servers kept up. No wrong answer, failed request or old unmarked read.

| | standard | viral | floor (TailProbe) | target |
| --- | --- | --- | --- | --- |
| reads marked stale | **3.1%** | **1.6%** | | under 1% |
| read p99, median load machine and second, ms | **26** | 24 | 17 | 25 |
| update p99, the same, ms | **60** | **63** | 40 | 59 |
| read, update p99 of all requests, ms | 71, 68 | 48, 114 | | |
| read p99 on machines with a Redis reader, ms | 56 to 94 | 39 to 62 | | |
| median from tick to commit, ms | 287 | 235 | | |
| the death: longest time without an epoch | 0.9 s | 1.0 s | | |
| the death: three copies again after | 4.8 s | 3.0 s | | |

Two servers were fenced while the rows were loaded and the JVMs were cold, and none in the measured time.

## Redis and HTTP

All of the final build c2bc68c2; five nodes on cores 0-7, clients on 8-15; the other half of the machine overloaded (load 250-370) on the same disk. No wrong answer in any run.

### Beside Valkey
`bench/valkey --dir DIR --seconds 1.5 --warmup 6`, on nodes that had just run the main job for two minutes. One run, three timings in turn. Three fields of 100,000 rows, 50 connections to one node; Valkey is one process without persistence. Fetches follow Zipf's law and are all checked; the other loads are uniform, and sampled. That trial (with the Redis 1.5x run): steal 24 s and 69 GB written in 300 s.

| | Tidetable | Valkey | target |
| --- | --- | --- | --- |
| `HMGET` by 32, thousands per processor second | 407, 410, 478 | 580, 975, 707 | as Valkey: missed |
| the same, thousands a second | 699, 627, 702 | 561, 936, 678 | |
| not pipelined, thousands per processor second | 29, 39, 39 | 93, 97, 107 | half: missed |
| the same, thousands a second | 43, 47, 46 | 79, 83, 94 | |
| 500 keys, redis-py `TT.MGET` (Valkey: packed `MGET`): median, p99 ms; one timing | 1.18, 1.71 | 0.86, 1.22 | 2 ms: met |
| the same, ioredis | 1.06, 3.27 | 0.71, 3.61 | met |
| redis-py, pipeline of 500 `HMGET` | 3.25, 4.89 | 4.22, 6.59 | |
| Python, `POST /v1/read` | 3.13, 6.33 | | |

**Not measured on the final build on eight cores:** 500 keys beside 1x, TLS, and plain HTTP `GET` by wrk. (The first trial timed out and left its valkey-server on its port, which made both later runs fail to start. A TLS run on two overloaded cores did not finish its set-up in 270 s.)
Earlier builds: beside 1x, redis-py `TT.MGET` 5.5 ms median and 12.6 p99 (target 10: missed; one timing of 8 s). TLS and an account, six cores, fresh nodes: pipelined 288, 253, 273 against 598, 627, 548; single 17, 21, 16 against 59, 64, 76; HTTP `GET` 18, 22, 18 (plain 24, 25, 25). TLS `TT.MGET`, eight cores: redis-py 1.5, 3.6 against 0.8, 2.0; ioredis 0.8, 3.2 against 0.5, 2.5.
Conditional updates, earlier build, 5,000 a second beside 0.5x through the Java client, one run of 40 s: verdict 465 ms median, 741 p99; other updates' p99 21.8.

### Posts over HTTP
`bench/posts --warmup 5 --seconds 4 1x32x128 100x16x64 10000x8x8`: one run, fresh nodes (compiling included, above all in the first row), one port. Steal 2 s. The rows held all 14,313,536 events.

| events in a post | posts under way | events a second | cores |
| --- | --- | --- | --- |
| 1 | 4,096 | 8,372 | 5.4 |
| 100 | 1,024 | 206,704 | 2.3 |
| 10,000 | 64 | 1,288,259 | 3.5 |

### The main job (targets: 1.5x through Redis, 0.75x through HTTP; both missed)
As `bench/per-core --scale X --warmup W --seconds S --redis-share 1` (or `--http-share 1`). Row 1 has the standard rows. Rows 2-5 add `--viewers 1000000 --videos 300000`, and ran in turn on one cluster (steal 54 s and 29 GB written in 272 s). One run each.

| readers, load | warm-up and run, s | read p50, p99 in ms | update p99 | stale | cores: client loops, all | what was measured beside it |
| --- | --- | --- | --- | --- | --- | --- |
| Redis, 1.5x | 90, 30 | 3.8, 18.6 | 21.2 | 0.1% | 2.4, 6.4 | Half of the seconds had a read p99 of 7 to 10 ms, so the limit leaves no room for a stall. Six had 24 to 64 ms or stale reads, and were not traced. |
| Redis, 1x | 70, 25 | stale | 465 | 100% | 2.1, 6.9 | The nodes were still clearing the backlog of their start, and the compiler took a core. Updates stalled for up to 1.7 s in the warm-up, which was not traced. |
| HTTP, 0.3x | 22, 20 | 3.3, 35 | 26 | 0 | 3.0, 5.6 | The host took 0.2 to 2.3 of the 16 cores away. In the worst seconds a loop ran 60% of the time, and waited up to 40% for its shared core. |
| HTTP, 0.5x | 8, 16 | 4.1, 42 | 46 | 0 | 3.4, 6.1 | A loop ran 68% of the time and waited 2%. Single loops ran without a rest for 100 to 300 ms, and the generator's threads reached 94%. |
| HTTP, 0.75x | 4, 8 | 3,080 and falling, stale | 82 | 4% | 4.0, 7.3 | The loops filled their cores, with a backlog from the generator's start. |

**No run of that build met the limits through either port.** One earlier run of 16 s did, through Redis at 0.3x: read p99 4.7 ms, and update p99 11.

A traced build before the final build (1M viewers, rules switched during the run): Redis 1.5x, 32 s, 0 stale, read p99 25, update 30.5. Its cold start at Redis 0.5x was stale for 42 s, and another at HTTP 0.5x (steal 0.3-2.2 cores) was overloaded for all 82 s.

Cold nodes that met HTTP readers at 0.4x at once were overloaded for over 46 s. The run with Redis readers at 1x was stale for all 95 s from a cold start; the one at 1.5x was fresh after its 90 s of warm-up.

## Earlier builds: data, timers, outputs, queries and jobs

These figures stood in the manual, and are of builds before the final one.

### Ingest, export and import

    bench/data-rates files --files /dev/shm    # add --size 10, --job trending or --tls

This starts five nodes with 4,096 partitions on eight cores. It ingests 5 million events as JSON Lines, exports and imports the million rows (400 MB) that they
make, and checks the count of events and every imported row. `--size 10` has ten times the events and rows. Times are of whole commands.
The aims are 1,000,000 events/s and 200 MB/s. **At ten times the size, ingest and export met theirs, and import missed. At the small size all missed.**

The machine is a 32-core AMD EPYC Turin virtual machine whose other cores were overloaded. The commands had four cores, the nodes' data was on a disk,
and the files were in memory. Each figure is one run, and the first ingest meets nodes that have just started. TLS was not timed.

| version | job | size | `ingest`, million events/s | `export`, MB/s | `import`, MB/s |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | Tidewater | 10 | 1.03, 1.04 | 490, 489 | 177 |
| 0.5.0 | Tidewater | 1 | 0.26, 0.43, 0.36 | 121, 118, 136 | 56, 59, 84 |
| 0.5.0 | trending | 1 | 0.27, 0.44, 0.47 | 124, 121, 116 | 55, 59, 59 |
| 0.4.0 | Tidewater | 1 | 0.60, 0.95 | 107, 118 | 77, 98 |

**A small ingest takes over twice as long as in 0.4.0,** and its nodes use 28 to 32 s of processor time against 17 s. That release had no standbys, which fold every event
again, and sent files as live input. Bulk input starts small, and gets only epochs that end well within their interval. A command also needs about 1.2 s to start and connect,
of the 2 s that the aim allows for 400 MB.

Checking and sending follow one another. While it sends, one stream is held to a node's share of an epoch (`--epoch-size`),
which for Tidewater is 2.7 million events/s.

### Kafka

Five nodes with 4,096 partitions share eight cores of a 32-core virtual machine whose other cores were busy. The broker and its writers have eight more, and the same disk.
The topic has 20 partitions of LZ4-compressed JSON for the Tidewater job, about 95 bytes a record, with uneven keys. There are no updates, and one reader. Each row is one run, which ends by comparing every row's counters with the events.

    bench/data-rates kafka --size 10 --rate 2000000 --warmup 35 --seconds 20

| events/s | keys | cores used | due at the writer to readable: p50, p99, most | reads marked stale |
| --- | --- | --- | --- | --- |
| 2,000,000 | 10 million | 5.8 | 533, 862, 920 ms | 0 |

A cluster that has just started falls seconds behind during the ramp, while Java compiles its code. In this run the compilers had other cores for most of the ramp.

    bench/data-rates kafka --history 15000000 --rate 50000

| backfill of 15 million events on a million keys | live after | events/s | reads marked stale |
| --- | --- | --- | --- |
| on a cluster that has just started | 29 s | 560,000 | 3.3% |
| on a warm cluster | 14 s | 1,100,000 | 0.4% |
| the same, beside a live producer of 50,000 events/s | 16 s | 970,000 | 0.2% |

### Timers and outputs

    bench/timers --scale 0.5 --timers 100000 --pending-timers 1000000

This runs five nodes on eight cores under half of Tidewater, and checks every timer's row. In one run of 40 s on a virtual AMD EPYC Turin, 100,000 timers fired a second out of a million pending, each once, and the latest 550 ms of batch time after it was due.
The load beside them held its service levels, with p99s of 7.9 and 19.3 ms and no stale read. **With ten million pending it missed them**, with 1% of the reads stale and an update p99 of 23 ms, in one run of 30 s. The timers kept their rate, and were 650 ms late at most.

A million rows of the sessions example's `mutes` were imported with one `lifts_at`, on five idle nodes that shared eight cores. They fired in four epochs, of which the last committed 1.8 s after they were due. The first ran in cold code, and took 730 ms; the others took 100 to 230 ms.

    bench/outputs                             # 200,000 records a second into Kafka, beside 0.5x
    bench/outputs --scale 0.1 --percent 100   # as many, beside 0.1x

Each runs five nodes, a real broker and a consumer, and checks that Kafka ends with as many records as the job made. Other options go to [`bench`](../docs/bench.md).

Beside 0.1x, on a million viewers and ten shared cores, 200,000 records a second held the service levels in one short run, and missed them in one while the machine was busier.
A consumer had all of an epoch's records 450 ms after its start, and 670 ms at worst. The sink took 0.4 of a core.
**Beside 0.5x on eight cores the sink kept up with that rate, but the load missed its service levels**: in one run of 40 s, 12% of the reads were stale, and update p99 was 36 ms. It has not been timed at ten times the state. [The journal](outputs.md) has the runs.

### Queries

A query of a small table takes milliseconds. Beside 1x Tidewater on eight cores, a scan of ten million rows takes about half a second. On a cluster with no free time it takes several seconds. journal/background-work.md#measurements has the runs.

### Several jobs

An idle job of 256 partitions takes 240 to 390 MB and 0.06 to 0.13 cores on each node, and about 0.07 cores more on its controller. Where cores are short, a neighbour's restarting processes can double a job's latencies and make some of its reads stale (journal/jobs-in-processes.md#measurements).

## Earlier builds: backups, cold rows and erasure

These figures also stood in the manual, and are of builds before the final one.

### Backups

    bench/backup-rates folder shared s3://BUCKET/PATH     # add --beside 1 to count stale reads

These are seconds for whole commands, with 4.4 million rows of Tidewater (547 MB in the backup). Five fresh nodes shared eight cores and one disk of an AMD EPYC Turin virtual machine, and the command and SeaweedFS had eight more. Each figure is one run.

| | 0.6.0 | folder | shared folder | bucket |
| --- | --- | --- | --- | --- |
| first backup | 7.4 | 3.3, 4.5 | 5.1, 5.7 | 5.3, 8.2 |
| backup of unchanged rows | | | 3.1 | 3.1, 3.0 |
| restore | 23.2 | | 17.2 | 20.9, 20.4 |

About 2 s of a backup and 5 s of a restore do not depend on the size. Backups have not been timed on several machines.

**A backup needs spare capacity.** Until a partition is saved, its folds cost about twice as much, and it keeps the old version of each row that changes. Beside the full load on those eight cores, 22% of reads were stale during a first backup of 16 s, and 1.4% during the next. All were stale when the nodes and the load had only just started.

### Cold rows

Five nodes on eight cores, with 600,000 rows of 4 KB of which a tenth were active, took 400,000 events and 40,000 reads a second. One read in ten was for a dormant row. Read p99 was 9.4 ms, and update p99 22 ms.
With the active rows alone and a quarter more load, those were 8.1 and 21 ms. A query on two cores read about 140,000 cold rows a second. [The journal](cold-rows.md) has the settings.

### Erasure

With 1.1 million rows on five nodes, under a twentieth of Tidewater's load, one erasure took 40 s. The key had been in nine files, and was then in none.

The store's own figures moved to journal/storage-layout.md, and the run of 100,000 seeds to journal/simulator-findings.md.
