# Earlier benchmarks

These runs are of earlier builds, the first of them without standbys. [Performance](../docs/performance.md) has the current figures.

On a Turin whose host was at its fastest, all three loads held 2x. An hour later the same machine missed 1x, and an unchanged build needed 5.8 cores where it had needed 3.7.
None of the three loads held three runs at one rate and commit.

## Method

    bench/per-core --load standard --scale 2 --warmup 60 --seconds 180

This starts five nodes with default settings on eight cores, and runs [the load generator](../docs/bench.md) on eight others. 1x is 2,000,000 events, 200,000 reads and
50,000 updates a second, on 11 million rows in 4,096 partitions, from 80 clients with their own connections. A stale read counts as 10 s. 2x needs 55 GB of disk.

There are two machines, both virtual and on shared hosts, with 32 processors and one disk that all five nodes share: an AMD EPYC Turin and an AMD EPYC Milan.
Times are in milliseconds. Each row is one run with a fresh seed, and no run had a wrong answer.

## Load on Turin

These are all the finished runs of two mornings, in order; the second begins with `8f432d6`. The first four had 80 to 100 s of warm-up. Tests or a second cluster ran on other cores during some, and most during those marked †.
The generator's work depends only on the load, so its share of its cores shows how the host's speed changed.

| load | seconds | held | read p99 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator | commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| standard, 1x † | 180 | yes | 7.0 | 13.1 | 737 | 7.1, 14.0 | 0 | 3.7 | 27% | `c1afa15` |
| standard, 2x † | 180 | yes | 9.1 | 17.5 | 934 | 9.9, 19.6 | 0.02% | 5.6 | 44% | `c1afa15` |
| bot, 2x † | 60 | yes | 8.6 | 17.0 | 934 | 9.3, 20.0 | 0 | 5.6 | 40% | `c1afa15` |
| viral, 2x † | 60 | yes | 8.2 | 16.8 | 872 | 8.4, 17.4 | 0 | 5.5 | 39% | `c1afa15` |
| bot, 2x | 180 | yes | 8.7 | 17.7 | 872 | 10.5, 25.2 | 0 | 5.7 | 42% | `5d25084` |
| standard, 2x | 180 | **no** | stale | 26.1 | 1,139 | stale, 56.6 | 1.6% | 6.7 | 53% | `5d25084` |
| viral, 2x | 180 | **no** | stale | 33.8 | 1,663 | stale, 79.9 | 4.5% | 6.8 | 55% | `5d25084` |
| bot, 1.5x † | 180 | **no** | 15.0 | 22.7 | 1,004 | stale, 39.7 | 0.7% | 6.1 | 47% | `937b38d` |
| standard, 1.5x | 180 | **no** | stale | 159 | 2,441 | stale, 399 | 51% | 7.1 | 62% | `937b38d` |
| bot, 1x | 180 | **no** | stale | 31.4 | 1,319 | stale, 57.6 | 3.1% | 6.2 | 49% | `7c011f9` |
| bot, 1x | 180 | **no** | stale | 123 | 5,997 | stale, 283 | 20% | 6.3 | 51% | `44fe15a` |
| standard, 1x: the first run's build again | 180 | **no** | stale | 30.0 | 1,327 | stale, 53.5 | 7.3% | 5.8 | 47% | `c1afa15` |
| bot, 0.5x | 180 | yes | 7.1 | 15.4 | 737 | 7.8, 17.4 | 0 | 4.4 | 34% | `44fe15a` |
| bot, 1x | 180 | **no** | stale | 60.9 | 1,344 | stale, 93.7 | 29% | 7.1 | 57% | `8f432d6` |
| standard, 0.5x | 180 | **no** | 10.9 | 23.7 | 881 | 15.7, 34.0 | 0 | 5.1 | 40% | `8f432d6` |
| viral, 0.5x | 180 | **no** | stale | 261 | 2,736 | stale, 344 | 68% | 4.5 | 38% | `8f432d6` |
| bot, 0.5x † | 180 | **no** | 11.5 | 24.8 | 930 | 18.7, 35.8 | 0.07% | 5.5 | 44% | `8f432d6` |
| bot, 0.5x, as a control † | 180 | yes | 8.6 | 19.5 | 860 | 12.7, 27.3 | 0 | 5.3 | 43% | `44fe15a` |

The last two runs were 20 minutes apart, so they neither show nor rule out that `8f432d6` is slower. The viral run used fewer cores than the others and was far slower; the cause is not known.

In the overloaded standard run at 1.5x, two epochs were also read unmarked over a second after an event that they lacked was sent ([P6](../docs/guarantees.md) counts from when a node holds it).

![The bot load at 2x](plots/bot-2x.svg)

### Where the processor time goes

By thread, in cores, with the cost of each request or event:

| work | standard, 1x | standard, 2x | wide rows, 0.25x |
| --- | --- | --- | --- |
| Client connections, for a read or update | 1.4: 5.4 µs | 1.9: 3.7 µs | 1.6: 25 µs |
| Protocol thread and journal, for an update | 0.8: 16 µs | 1.1: 11 µs | 1.4: 114 µs |
| Workers, for an event: read tasks, both stages, checkpoints | 1.0: 490 ns | 1.7: 440 ns | 0.9: 1,700 ns |
| Bulk links, lineage and checkpoint files, for an event | 0.5: 230 ns | 0.8: 200 ns | 0.5: 1,000 ns |
| MB/s to a disk that takes 1,000 to 1,600 | 390 | 700 | 250 |

The first two columns are the first two runs above. Packets and rounds have a large fixed cost, so requests cost more each at a light load.

The wide run was `NODE_OPTIONS="--param N=1024" bench/per-core --load wide --viewers 1000000 --scale 0.25 --warmup 60 --seconds 120` at `4f15751`, on a slow and busy Turin with five cores for the load.
**It missed**, with an update p99 of 22.9 ms. Read p99 was 6.6, and readable p99.9 897.

[journal/twice-tidewater.md](twice-tidewater.md) says what limits 2x, and [journal/table-layout.md](table-layout.md) has the engine alone, and its memory for rows.

## Against the baseline, on Milan

`bench/per-core --load bot --scale 0.5 --warmup 60 --seconds 180`, in this order, on a machine that ran nothing else. Both builds ran under the script of `b664ba3`, so their load had the same eight cores.
**`b664ba3` held one run of three, and [`baseline`](baseline.md) none.** At the median it used 4.4 cores against 6.2, and wrote 224 MB/s against 356.

| build | held | read p99, p99.9 | update p99 | readable p99.9 | stale reads | cores used | MB/s to disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | **no** | 13.0, stale | 30.0 | 926 | 0.46% | 6.1 | 356 |
| `b664ba3` | **no** | stale, stale | 200 | 3,211 | 2.7% | 4.3 | 224 |
| `baseline` | **no** | 13.8, stale | 31.2 | 913 | 0.35% | 6.3 | 356 |
| `b664ba3` | yes | 7.1, 10.2 | 15.0 | 721 | 0 | 4.4 | 222 |
| `baseline` | **no** | stale, stale | 32.3 | 1,057 | 1.1% | 6.2 | 353 |
| `b664ba3`, while the host withheld its cores | **no** | 18.4, stale | 26.6 | 991 | 0.84% | 5.2 | 228 |

In the first miss of `b664ba3`, updates stalled for up to 524 ms during the first 22 s. The cause is not known. In the second, the machine's processors waited 283 s for the host's, against 2 to 4 s in the other runs.

## Against Flink and Valkey, on Milan

[The peer](../bench/peer) runs the same job under the same load on the same cores, with weaker promises. These ran in this order on a machine that ran nothing else, with Tidetable at `8f432d6` and the peer at `b664ba3`:

    bench/peer/run --scale 0.025 --warmup 60 --seconds 180
    bench/per-core --load standard --scale 0.5 --warmup 60 --seconds 180

| system | load | held | read p99, p99.9 | update p99 | readable p99.9 | stale reads | cores used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peer | standard, 0.025x | **no** | 3.9, 123 | 11.3 | 881 | – | 3.1 |
| Tidetable | standard, 0.5x | **no** | 7.1, 10.8 | 21.8 | 885 | 0.05% | 4.4 |
| peer | standard, 0.01x | **no** | 2.9, 124 | 9.2 | 893 | – | 2.2 |
| Tidetable | viral, 0.5x | yes | 7.0, 10.6 | just under 20 | 819 | 0 | 4.5 |
| peer | standard, 0.005x | **no** | 2.3, 125 | 9.0 | 877 | – | 1.7 |
| Tidetable | standard, 0.5x | yes | 7.1, 9.5 | 14.0 | 713 | 0 | 4.5 |

**Tidetable held 0.5x in two runs of three, and the peer held no load.** The peer missed only the read p99.9, and by as much at every load. That pause [lay in our setup of the peer](peer.md#the-pause-of-124-ms), so these runs are no fair comparison.
Without that limit the peer holds 0.025x, a twentieth of Tidetable's load, and [it missed the update p99 at 0.05x](peer.md#at-full-size-as-first-set-up).

## An hour, and no load

`bench/soak --scale 0.05 --viewers 1000000 --videos 100000 --warmup 60 --seconds 3600` at `20eae00`, on an AMD EPYC Genoa, with nodes and load on four cores. For all five nodes together:

| tenth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a median second's read p99 | 3.4 | 2.5 | 2.4 | 2.3 | 2.7 | 2.4 | 2.7 | 2.4 | 2.8 | 6.4 |
| the same for updates | 12.7 | 8.0 | 7.8 | 7.5 | 9.2 | 7.9 | 9.0 | 8.4 | 11.4 | 22.0 |
| resident GB | 7.9 | 7.9 | 7.6 | 6.2 | 5.9 | 5.8 | 5.9 | 5.9 | 6.1 | 6.3 |
| disk GB | 3.5 | 3.6 | 3.2 | 3.8 | 3.8 | 3.3 | 3.8 | 3.9 | 3.4 | 3.8 |

Rows took 0.38 GB throughout. Another cluster ran on the same cores during the last tenth, and the whole run's update p99 was 20.6 ms, a miss.

Idle in its second minute, with 4,096 partitions, a node used 4.8% of a core, on the slow Turin at `7c011f9`. **The controller used 9.8%, over the target of 5.** About a third of that is its compilers.

## When standbys were new, on Milan

`bench/per-core --scale 1 --warmup 40 --seconds 40`, in this order, on a machine that ran nothing else. Standbys cost 1.4 to 1.8 cores, and 1x held only without them.

| build | held | read p99, p99.9 | update p99 | readable p99.9 | stale reads | cores used | tick to commit | bytes to disk an event |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `403aa4e` | **no** | stale, stale | 37.4 | 1,253 | 5.1% | 6.5 | | 210 |
| `74a0e84` | **no** | stale, stale | 65.3 | 1,360 | 6.6% | 7.4 | 316 | 138 |
| `403aa4e` | **no** | stale, stale | 21.2 | 971 | 1.3% | 6.0 | | 210 |
| `74a0e84`, `--standbys false` | yes | 8.4, 24.3 | 17.9 | 795 | 0 | 5.6 | 240 | 134 |
| `74a0e84` | **no** | 22.5, stale | 33.5 | 1,036 | 0.7% | 7.0 | 312 | 140 |

## The last release at 0.5x, on Milan

`403aa4e` missed 0.5x in this one run. On another machine it later held 0.75x in one run of three, so this is not its limit.

| system | load | seconds | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| last release | standard, 0.5x | 40 | **no** | 7.4, 12.2 | 21.4 | 807 | 8.1, 24.6 | 0 | 4.7 | 34% |

## Files, before standbys and bulk input

`bench/data-rates files`, on a machine that was less busy than for the table in docs/data.md.

| job | size | `ingest`, million events/s | `export`, MB/s | `import`, MB/s |
| --- | --- | --- | --- | --- |
| Tidewater | 10 | 1.58 | 651 | 295 |
| trending | 10 | 1.78 | 633 | 232 |
| Tidewater | 1 | 0.78, 1.12, 1.00 | 125, 138, 161 | 110, 100, 110 |
| trending | 1 | 0.82, 1.15, 1.24 | 159, 150, 137 | 99, 98, 108 |
| Tidewater, with TLS | 1 | 0.61, 0.99, 0.99 | 137, 129, 142 | 108, 98, 96 |

## With standbys, before workers were kept off some cores

These six runs were made in this order on one machine, whose generation of EPYC was not recorded. Tidetable is commit `58f88c0`.

| system | load | seconds | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| last release | standard, 0.75x | 40 | **no** | stale, stale | 24.1 | 1,384 | stale, 32.1 | 2.0% | 5.7 | 40% |
| Tidetable | standard, 0.75x | 40 | yes | 8.0, 14.2 | 18.2 | 848 | 9.0, 20.6 | 0 | 5.9 | 39% |
| last release | standard, 0.75x | 40 | yes | 8.9, 16.5 | 19.2 | 868 | 11.5, 22.1 | 0 | 5.8 | 40% |
| Tidetable | standard, 0.75x | 40 | yes | 7.7, 13.2 | 17.2 | 795 | 8.3, 18.0 | 0 | 5.7 | 38% |
| last release | standard, 0.75x | 40 | **no** | 26.8, stale | 35.8 | 975 | stale, 54.5 | 0.7% | 6.3 | 43% |
| Tidetable | standard, 0.75x | 40 | **no** | 8.6, 26.6 | 20.2 | 864 | 11.1, 30.6 | 0 | 6.0 | 40% |

In Tidetable's three, the median epoch committed 216 to 232 ms after its tick, and the largest node held 3.1 to 3.2 GB. It keeps standbys, which the last release does not have.

The other loads and the peer were run on a Milan. There, Tidetable is commit `288e9bb`.

| system | load | seconds | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| last release | standard, 1x | 40 | **no** | stale, stale | 56.8 | 1,376 | stale, 93.7 | 22% | 6.5 | 45% |
| Tidetable | standard, 1x | 40 | **no** | stale, stale | 168 | 1,442 | stale, 217 | 9.1% | 7.4 | 48% |
| Tidetable, no standbys | standard, 1x | 40 | **no** | stale, stale | 44.8 | 1,188 | stale, 55.0 | 7.1% | 7.2 | 53% |
| Tidetable | standard, 0.75x | 40 | yes | 7.7, 12.2 | 17.9 | 860 | 8.3, 19.3 | 0 | 5.9 | 38% |
| Tidetable | bot, 0.75x | 40 | **no** | 11.7, stale | 25.7 | 942 | 40.2, 38.4 | 0.2% | 6.4 | 43% |
| Tidetable | viral, 0.5x | 40 | **no** | 8.9, 25.0 | 24.4 | 770 | 12.2, 39.4 | 0.06% | 5.2 | 35% |

At 1x an event takes 112 bytes of disk over all its copies, against 207 in the last release. The largest node holds 3.4 GB, or 2.5 GB without standbys.
The median epoch commits about 390 ms after its tick. Of the 7.4 cores, workers take 2.8, client connections 2.0, the protocol and its journal 1.3, links and files 0.5, and the compilers 0.4.

## Before relief was kept from starving other nodes

These six runs were made in this order on one machine. Tidetable is commit `f629a60`. It keeps standbys, which the last release does not have.

| system | load | seconds | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| last release | standard, 1x | 60 | **no** | 10.6, stale | 21.0 | 946 | stale, 28.9 | 0.35% | 6.0 | 43% |
| Tidetable | standard, 1x | 180 | **no** | 10.6, stale | 22.9 | 1,073 | stale, 36.1 | 0.54% | 6.7 | 48% |
| last release | standard, 1x | 60 | **no** | stale, stale | 49.2 | 1,081 | stale, 85.0 | 2.5% | 6.2 | 44% |
| Tidetable | standard, 1x | 180 | **no** | 8.3, stale | 19.5 | 979 | stale, 26.5 | 0.11% | 6.5 | 44% |
| last release | standard, 1x | 60 | **no** | 10.4, 31.2 | 22.3 | 926 | 24.6, 35.6 | 0.04% | 6.1 | 45% |
| Tidetable | standard, 1x | 180 | **no** | 8.3, 26.9 | 21.5 | 959 | stale, 35.6 | 0.09% | 6.5 | 44% |

The last release's runs are shorter, so the first minute, which is the worst, weighs more in them. They do not show which of the two holds more.

An event takes 111 to 114 bytes of disk over all its copies, against 206 to 210 in the last release. The largest node holds 3.3 GB, and the median epoch commits 265 to 301 ms after its tick.
Of the 6.5 cores, workers take 2.4, client connections 1.95, the protocol and its journal 1.2, links and files 0.5, and the compilers 0.15.

## The gateways of the last release

**The table is from the last release**, which had no standbys and held requests for up to 3 ms. This version has not been timed on quiet cores. Whole rows are read in an open loop, on 256 HTTP or 64 Redis connections. A stale or failed read counts as 10 s. One reply in 101 is compared with the model; over the Redis protocol
that read is a `TT.GET`, and the others are `HGETALL`. Each row is one run of 20 to 60 s after 60 to 80 s of warm-up, on a 32-core AMD EPYC Turin virtual machine whose other cores were busy.
Rows without updates have `--viewers 2000000`. No run had a wrong answer.

| protocol | `--events` | `--updates` | p50, ms | p99, ms | stale or failed | cores used |
| --- | --- | --- | --- | --- | --- | --- |
| Redis | 20,000 | 0 | 4.4 | **8.0** | 0 | 3.8 |
| Redis, `--tls` | 20,000 | 0 | 5.2 | 11.0 | 0 | 4.8 |
| Redis | 500,000 | 0 | 5.0 | 10.9 | 0 | 4.7 |
| Redis | 2,000,000 | 50,000 | 5.5 | stale | 2.3% | |
| HTTP | 20,000 | 0 | 4.5 | **8.0** | 0 | 3.9 |
| HTTP | 2,000,000 | 50,000 | 5.3 | 14.0 | 0.6% | |

## Builds before 0.6.0, at 0.75x and 1x

Nine runs of 180 s were made in this order on one Milan, with commit `235a124b`. In the first, the host kept the processors waiting for 567 s in all, against 1 to 6 in the others.
The third ended before every partition had a checkpoint.

| system | load | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidetable | standard, 0.75x | **no** | stale, stale | 191 | 12,124 | stale, 541 | 38% | 6.0 | 45% |
| Tidetable | viral, 0.75x | **no** | 8.6, stale | 18.7 | 959 | stale, 46.8 | 0.12% | 5.7 | 42% |
| Tidetable | bot, 0.75x | yes | 7.9, 13.0 | 17.9 | 832 | 12.7, 57.3 | 0 | 5.7 | 41% |
| Tidetable | standard, 0.75x | yes | 7.6, 10.6 | 18.0 | 803 | 8.0, 44.5 | 0 | 5.6 | 40% |
| Tidetable | viral, 0.75x | yes | 7.6, 11.7 | 18.6 | 803 | 8.3, 26.1 | 0 | 5.6 | 41% |
| Tidetable | bot, 0.75x | yes | 7.9, 11.7 | 17.0 | 836 | 8.5, 21.1 | 0 | 5.7 | 41% |
| Tidetable | standard, 0.75x | yes | 8.1, 11.5 | 18.4 | 885 | 9.3, 22.0 | 0 | 6.1 | 43% |
| Tidetable | viral, 0.75x | yes | 7.6, 11.5 | 16.0 | 786 | 8.0, 17.9 | 0 | 5.5 | 40% |
| Tidetable | bot, 0.75x | yes | 8.1, 12.2 | 17.8 | 889 | 10.7, 50.4 | 0.002% | 5.7 | 41% |

Six runs of 180 s at 1x were made in turn with 0.4.0, on another machine of that family, with a slightly earlier build. Tidetable keeps standbys, which that release does not have.

| system | load | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | standard, 1x | **no** | stale, stale | 23.2 | 1,106 | stale, 39.4 | 1.2% | 5.7 | 42% |
| Tidetable | standard, 1x | **no** | stale, stale | 21.4 | 1,303 | stale, 30.6 | 3.1% | 6.8 | 46% |
| 0.4.0 | viral, 1x | **no** | stale, stale | 36.1 | 1,442 | stale, 92.2 | 15% | 6.0 | 45% |
| Tidetable | viral, 1x | **no** | 10.7, stale | 20.5 | 1,131 | stale, 35.3 | 0.70% | 6.6 | 45% |
| 0.4.0 | bot, 1x | **no** | stale, stale | 40.7 | 1,794 | stale, 173 | 16% | 5.7 | 44% |
| Tidetable | bot, 1x | **no** | 9.2, stale | 18.9 | 1,065 | stale, 36.4 | 0.41% | 6.4 | 45% |

So it is much better on the viral and bot loads, and had more stale reads on the standard one. On a Turin, 1x standard held for 180 s with p99s of 7.3 and 14.8 ms and no stale read, in 5.2 cores, and for 60 s in another run.
Later that hour the same machine was over a third slower and had other work, and two runs missed with about 3% stale.

The wide load (`NODE_OPTIONS="--param N=1024"`) at 0.25x **missed narrowly** in one run of 40 s on that Turin, with an update p99 of 20.6 ms. Read p99 was 6.6 ms, and no read was stale.

| cost at 1x, on the Milan | Tidetable | 0.4.0 | aim |
| --- | --- | --- | --- |
| protocol and journal threads, cores | 1.2 | 1.2 | 0.5 |
| client connections, cores | 2.1, of which 0.7 outside the kernel | 2.1 | 0.4 outside the kernel |
| workers, cores | 2.4 to 2.5, with standbys | 1.5 | about 1 |
| bytes to disk an event, all copies | 105 to 113 | 208 | 130 |
| the largest node's memory | 4.2 to 4.4 GB, with about 0.8 of rows and standbys | | about 3 |
| tick to commit, median | 262 to 283 ms | | 120 |

Only the aim for the disk is met. Requests and commit groups take about three cores at any load from 0.25x up, so a host that is a third slower leaves too little for epochs.

## 0.6.0 against `fe0d238d`, an early build of 0.7.0

These runs of the standard load at 1x were made in turn on one machine, with `--warmup 50 --seconds 20`. They are too short to count as held.

| release | service levels met | read p99, p99.9 | update p99 | readable p99.9 | stale reads | tick to commit | cores used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | **no** | 9.1, stale | 21.4 | 971 | 0.2% | 372 | 7.0 |
| 0.7.0 | **no** | 7.5, 11.1 | 20.2 | 791 | 0 | 210 | 5.4 |
| 0.6.0 | **no** | stale, stale | 23.3 | 1,131 | 1.9% | 336 | 7.1 |
| 0.7.0 | yes | 7.5, 11.8 | 17.8 | 786 | 0 | 210 | 5.5 |
| 0.6.0 | **no** | stale, stale | 23.2 | 1,450 | 8.3% | 416 | 7.3 |
| 0.7.0 | yes | 7.6, 11.1 | 19.8 | 774 | 0 | 223 | 5.6 |

| cores at 1x, in the second pair of runs | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| workers, with standbys | 2.1 | 2.6 |
| client connections | 1.6, of which 1.2 in the kernel | 2.0 |
| protocol and journal threads | 0.9 | 1.5 |
| links, files, collector and compilers | 0.9 | 1.0 |

At 1.5x, three runs of 15 s kept up in 6.3 to 6.8 cores, and all missed the service levels. Update p99 was 31.4, 21.4 and 40.4 ms, and 0.7% of the first run's reads were stale.

## 1.5x on a crowded host

One run of each load and commit, in turn, with `--warmup 66 --seconds 20`. No finished run had a wrong answer. On a quiet host a run's cores wait for the host for under 2 s.

| load | commit | seconds that cores waited | cores | tick to commit, ms | stale reads | update p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| standard | `1c6006eb` | 335 | not finished in 215 s | | | |
| standard | `e86a20e0` | 32 | 7.5 | 448 | 40% | 49 |
| viral | `1c6006eb` | 82 | 6.8 | 371 | 21% | 328 |
| viral | `e86a20e0` | 16 | 7.2 | 371 | 24% | 34 |
| bot | `1c6006eb` | 0.7 | 6.7 | 296 | 0 | 24 |
| bot | `e86a20e0` | 35 | 7.7 | 810 | 100% | 45 |

**A regression is not ruled out.** The only quiet run was the older commit's, and it was the best. The newer commit also woke its threads 37,000 to 41,000 times a second, against 28,000 to 31,000.
The suspects are the shorter commit groups, the later start of gathering and `WorkerMover`, which takes 0.13 cores.

A repeat of the newer commit's bot run on another machine fell behind too, while that host withheld 814 s from its 32 cores. Its control did not finish.
The relief crew did half of the workers' work there, and update p99 was 194 ms, so `Yielding` may relieve too readily in an overload.

[Later runs](what-limits-the-load.md) tested these suspects, and found no regression.

## 0.6.0 against a later build of 0.7.0, at 1x

In this section, 0.7.0 means a build before the final one.
Times are in milliseconds. Each row is one run with a fresh seed, and no run had a wrong answer.

These runs of the standard load at 1x were made in turn on one machine, with `--warmup 60 --seconds 25`. They are too short to count as held.
Each release used its own load generator. That of 0.7.0 has a larger heap, which shortens the tails that it measures. The host withheld cores during the first run.

| release | service levels met | read p99, p99.9 | update p99 | readable p99.9 | stale reads | tick to commit | cores used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | **no** | stale, stale | 57.3 | 1,770 | 35% | 554 | 7.3 |
| 0.7.0 | yes | 7.4, 8.8 | 13.1 | 746 | 0 | 202 | 5.6 |
| 0.6.0 | yes | 8.6, 12.7 | 19.2 | 967 | 0.02% | 314 | 6.8 |
| 0.7.0 | yes | 7.4, 9.0 | 13.5 | 746 | 0 | 191 | 5.4 |
| 0.6.0 | **no** | 8.8, 15.3 | 20.2 | 963 | 0.05% | 335 | 7.0 |
| 0.7.0 | yes | 7.2, 8.4 | 12.4 | 733 | 0 | 183 | 5.1 |

| cores at 1x, in the second pair of runs | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| workers, with standbys | 2.0 | 2.5 |
| client connections | 1.6, of which 1.2 in the kernel | 2.0 |
| protocol and journal threads | 0.9 | 1.4 |
| links, files, collector and compilers | 0.9 | 1.0 |

**1.5x is missed on a crowded host.** One run of 20 s of each load had 40% (standard), 24% (viral) and all (bot) of its reads stale, and the bot load fell behind. [The section above](#15x-on-a-crowded-host) has those runs.
Once warm, [single runs of 2x](engine-plateau.md) have kept up in 6.1 to 7.0 cores, and missed the latency limits. Their answers were not checked.
The wide load met the service levels at 0.5x in one run of 30 s.

## The tuned peer, on Milan

The peer was run on an AMD EPYC Milan.

| system | load | seconds | held | read p99, p99.9 | update p99 | readable p99.9 | worst 10 s: read, update p99 | stale reads | cores used | generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Flink and Valkey | standard, 0.075x | 35 | **no** | 7.5, 11.8 | 21.2 | 803 | 9.2, 26.8 | | 5.4 | |
| Flink and Valkey | standard, 0.05x | 180 | yes | 7.1, 20.9 | 17.7 | 832 | 20.6, 53.2 | | 4.3 | |
| Flink and Valkey | standard, 0.05x | 180 | yes | 6.6, 24.2 | 15.5 | 950 | 31.4, 93.2 | | 4.2 | |
| Flink and Valkey | standard, 0.05x | 180 | **no** | 6.4, 54.0 | 13.6 | 844 | 61.7, 114 | | 3.9 | |

The rows of the peer's run at 0.075x were not checked.

An earlier build of Tidetable held 0.75x of the standard load on that kind of machine. Each system held its load in two runs of three.
