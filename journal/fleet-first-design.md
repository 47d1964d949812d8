# The first design on a fleet

This was the manual's page for `403aa4e`. [fleet.md](fleet.md) tells how the runs came about, and [fleet-of-0.7.md](fleet-of-0.7.md) has later ones.

The goal is 1x Tidewater at the service levels on 90 two-core servers: 4,096 partitions, and 40 million viewers with N = 512, about 90 GB of rows.

**The goal is missed, and the result depends on the hosts.** No answer was wrong in any checked run.

- At commit `8f432d6`, on crowded hosts, 90 servers [fell up to 228 s behind](#ninety-servers-on-crowded-hosts) the standard load, with p99s 14 times the limits. When two died at once, 6.3 s passed until the next commit.
- At the earlier `8f9f445`, on quiet hosts, they [carried the standard and the viral load](#from-5-to-90-servers) for ten minutes each, with p99s 1.5 to 2.5 times the limits.
  On the crowded hosts, that commit [did worse than `8f432d6`](#the-earlier-commit-on-the-same-machines).

Only the standard run and the two deaths were measured at `8f432d6`. The viral load, the smaller fleets, the overload and the wide node are from `8f9f445`.

## Machines

All are virtual, on shared AMD EPYC hosts (family 26), and linked by user-space tunnels that run on their own cores and add about 1 ms to a round trip. Servers have 2 cores and 8 GB.
Load machines have 8 cores and 32 GB. One model of processor gave very different speeds:

| on the 90 servers | best | median | worst |
| --- | --- | --- | --- |
| crowded hosts (`8f432d6`): time that the host withheld during the standard run | 0.10 cores | 0.24 | 0.38 |
| a [fixed loop](#method) on one idle core | 0.19 s | 0.39 s | 0.65 s |
| quiet hosts (`8f9f445`): time withheld | 0.00 cores | 0.01 | 0.24 |
| another fixed loop, not comparable with the first | 0.13 s | 0.15 s | 0.43 s |

The quiet hosts did not stay so. Half an hour later, their loop took 0.21 s on the median of 20 of the same servers, and three times as long as before on one. Runs from that time are marked *crowded* too.
On yet another set of machines, a still earlier commit collapsed under the viral load ([journal](fleet.md)).
Machines with a real network card have not been tried.

## Ninety servers on crowded hosts

One run of the standard load for 680 s at commit `8f432d6`, with default settings and TLS. It includes [two deaths](#two-servers-die-at-once) at second 602. Stale reads are counted apart (`--faults`), so their times count as measured.

| | measured | limit |
| --- | --- | --- |
| read p50, p99, p99.9 | 19, **141**, **676** ms | p99 10, p99.9 50 |
| update p50, p99 | 48, **287** ms | p99 20 |
| p99 of the median second before the deaths: reads, updates | 113, 199 ms | |
| event to readable, p50 and p99.9 | 3.5 s, **226 s** | p99.9 1 s |
| stale reads | **94%** | 0 |
| old reads: epochs read unmarked without an event sent two intervals before, summed over the ten load machines | **327**; the 20 that the report lists lacked events up to 8.1 s old | 0 |
| longest time without a new epoch | **19 s**, with no fault | |
| expulsions with no fault | **6**, of four servers, all for stalled links; each rejoined | |
| requests past their 10 s deadline | **4** updates | 0 |
| wrong answers, in 5.3 million reads and all 41 million rows | 0 | 0 |
| cores busy on the median server: all, the node | 1.38, 0.54 | |
| on the busiest | 1.51, 0.62 | |
| on each server: rows, disk, most memory | 1.1 GiB, 7.5 to 9.7 GiB, 5.3 GiB | |

Measured from outside, the median server used all of its two cores. Every partition was checkpointed, and every event was committed in the end.

| seconds | what happened |
| --- | --- |
| to 50 | Epochs took 1 to 4 s, and the backlog grew. |
| 50 to 250 | The six expulsions. Six times the input started slowly, at about 4,000 events a stream, and took 10 to 20 s to double back to its full size. About half of the events committed, and the backlog reached 233 million. |
| 250 to 450 | The streams of nine load machines caught up. |
| from 450 | The tenth machine's two streams stayed behind, by 2 s at the least. The listed old reads are from the run's last 20 s. |

For events that no node has received, [the stale mark is only an estimate](../docs/guarantees.md#p6-fresh). Why it failed here by seconds has not been found.

### Two servers die at once

At second 602, two servers got SIGKILL and lost their data. They were neighbours, with nearly the same heirs. The cluster was overloaded already: 69% of the reads in the half minute before second 600 were stale.

| after the kill | |
| --- | --- |
| both are expelled | 1.4 s; their heirs were loading by then |
| every partition serves again | 4.5 s; the heirs took 0.6 to 3.9 s to load |
| **the first new epoch is committed** | **6.3 s**; it held 6.0 million events and took 1.7 s, since the outage was too short for a slow start |
| some reads are fresh again | 33 s |
| lag is under two intervals again | **never**, nor was it before the kill |
| three copies exist again | 59 s |
| other partitions, p99 of the worst second | reads 399 ms, updates 1,991 ms |
| failed requests, wrong answers, other nodes expelled | 0 |

The target of 4 s is for a quarter of this load on seven nodes ([failure scenarios](earlier-failure-runs.md#dead-nodes)); the fleet misses it, as it did [on quiet hosts](fleet.md#two-deaths-on-the-second-fleet).

![The standard run on 90 servers](plots/fleet-dead-pair.svg)

### The earlier commit on the same machines

`8f9f445` then ran the standard load for 150 s, with no deaths. Neither commit carries it on these hosts, so the hosts explain the miss.
Each is one run, and the hosts withheld more from the second, so this does not show that the later code is faster.

| the first 150 s | `8f432d6` | `8f9f445` |
| --- | --- | --- |
| time withheld from the median server | 0.22 cores | 0.27 |
| cores busy on it: all, the node | 1.38, 0.57 | 1.41, 0.64 |
| epochs, of 300 | 54 | 9 |
| most seconds in a row without one | 13 | 81 |
| backlog at the end | 172 million events | 263 million |
| p99 of the median second: reads, updates | 167, 325 ms | 462, 920 ms |
| expulsions | 4 | 13 |
| failed requests | 0 | 2,074 |
| wrong answers | 0 | 0 |

## From 5 to 90 servers

Each server gets a 90th of the rows of viewers and of the load: 22,222 events, 2,222 reads and 556 updates a second. Settings are the defaults, with TLS, at commit `8f9f445`, on the quiet hosts unless marked.
Each row is one run, and times are in milliseconds. Stale reads are counted apart (`--faults`), so their times count as measured. No request failed, and no answer was wrong.

| servers | load | seconds | read p50, p99 (limit 10) | update p50, p99 (limit 20) | event to readable, p99.9 (limit 1,000) | stale reads | cores busy on the median server: all, the node | on the busiest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | standard | 120 | 1.8, 5.7 | 4.1, 17.8 | 684 | 0 | 0.90, 0.38 | 1.14, 0.46 |
| 20 | standard | 120 | 2.0, **18.0** | 4.5, **49.4** | 872 | 0.2% | 0.84, 0.31 | 1.33, 0.55 |
| 50 | standard | 120 | 2.3, **15.9** | 4.8, **46.8** | 827 | 0 | 0.98, 0.35 | 1.46, 0.55 |
| 90 | standard | 680, with two deaths at 603 | 2.4, **15.4** | 5.2, **35.6** | **6,652**, in the lapse | 0.02% before the deaths | 1.02, 0.34 | 1.49, 0.53 |
| 90 | viral | 600 | 3.2, **19.8** | 8.1, **49.4** | 885 | 0.08% | 1.08, 0.37 | 1.38, 0.48 |
| 5, crowded | standard | 120 | 2.3, **24.3** | 8.0, **55.0** | **1,229** | 2.7% | 1.28, 0.51 | 1.41, 0.63 |
| 5, crowded | standard, times 1.43 | 120 | 3.1, **41.2** | 15.0, **85.0** | **1,614** | 8% | 1.30, 0.55 | 1.33, 0.60 |
| 20, crowded | standard, times 0.7 | 120 | 2.9, **10.6** | 7.1, **30.1** | 860 | 0.7% | 1.20, 0.46 | 1.31, 0.52 |

In the standard run's 600 s before the deaths, the median second had a read p99 of 12 ms and an update p99 of 31. Lag passed two intervals in three seconds, and reached 1.1 s.
The 90 servers each held 1.1 GiB of rows, 6 to 7.3 GiB of disk and at most 4.4 GiB of memory. In both runs every partition was checkpointed, and over 5 million reads and all 41 million rows were checked.
The viral run aborted no epoch, set no node aside, and never went more than 0.8 s without a new epoch.

The service levels ask that a read is marked stale if it lacks an event sent two intervals before. That was missed in one epoch of the standard run, by 2 ms, and in five epochs of the runs with wide rows, by up to 176 ms.

### Capacity per server

By processor time, a server among 90 does **88%** of what one among five does: the same load takes 1.02 cores against 0.90. The node's own share does not grow; the rest is the tunnel and the kernel.
Each is one run, and crowded hosts move the figure by more than that.

By load at the service levels, the ratio **cannot be stated**, since no run on 20 or more servers held them. The median server is half idle, and the medians of latency hardly move.
The p99 does not grow from 20 servers to 90, and five servers on crowded hosts did worse than any of them. So slow hosts are the likely cause: each of the larger fleets had a server
that lost a quarter of a core or more to its host, and one server of 90 is in the trio of 3% of all updates.

### Overload

The viral load was then raised to 2x for 10 s and to 3x for two minutes, without checking the answers. The hosts may have been crowded by then, and the servers fell behind at 2x already.

| at 3x | |
| --- | --- |
| events committed | about 1.2 million a second, **less than at 1x**, with up to 20 s between epochs; all reads were stale |
| expulsions | none for silence; five for stalled links or disks, each of which rejoined within 7 s |
| most memory on a server | 5.2 GiB; no process died |
| once the load ended | caught up within 10 s, and healthy |

## A dead node with wide rows

A node with 8 cores holds 8.8 GB in 16 partitions, and takes 50,000 events a second. Each heir has two cores and a disk of its own, and owns one partition.
The node gets SIGKILL ten minutes after its checkpoints, and the heirs' page caches have just been emptied; the hosts' caches cannot be. Times are from the kill, at commit `8f9f445`.

| | 16 heirs | 8 heirs | target |
| --- | --- | --- | --- |
| all keys are served again | **5.1 s** | **9.7 s** | 5 s |
| a whole second passes with lag under two intervals | **12 s** | **14 s** | 10 s |
| lag stays under two intervals | **24 s** | **36 s** | |
| three copies exist again | 28 s | 41 s | 120 s |
| reads of other partitions, p99 of the worst second: in recovery | **13 ms** | **147 ms** | 10 ms |
| and in repair | **80 ms** | **168 ms** | 10 ms |
| updates of other partitions, p99 of the worst second | 198 ms | 623 ms | they go on |
| failed requests and wrong answers | 0 | 0 | |

| where the seconds go | 16 heirs | 8 heirs |
| --- | --- | --- |
| until the heirs start to load, on the node's silence | 0.4 | 0.4 |
| loading, on the fastest, median and slowest heir | 1.7, 2.2, 4.6 | 4.7, 6.0, 9.2 |
| a worker's time for one partition's checkpoint (515 MB), median | 1.0 | 2.9 |
| and for its lineage (70 MB), median | 1.0 | 1.4 |
| from serving to the first commit | 0.7 | 1.3 |

One worker loads a partition, so the slowest machine sets the time. With 8 heirs, two loads fill both cores, and each is slower.
Repair then sends each partition to two nodes, and reads queue behind it on machines this small.

**A second run of each was far worse: all keys were served after 21 and 24 s**, and 11,000 and 40,000 requests passed their 10 s deadline. No answer was wrong.
The hosts were crowded, and the same machines took 2.8 to 20.6 s to load a partition (median 3.9). Those runs also built the debt in a burst of 60 s, just after a restart, and tried a slower repair.

![16 heirs](plots/fleet-wide-node.svg)

## Method

The servers are `db1` to `db90`, with 12 GB of disk each, and the load machines `load0` to `load9`.
Make the secrets once, and copy them and the program to every machine ([deploying.md](../docs/deploying.md)).

    tidetable secrets create secrets --hosts "$(seq -s, -f 'db%g' 90)"

On every server:

    tidetable node --id "$(hostname)" --data /var/lib/tidetable --secrets secrets --param N=512 \
        --bind 0.0.0.0:7400 --advertise "$(hostname)" --seeds "$(seq -s, -f 'db%g:7400' 90)"

On one of them, once:

    tidetable found --secrets secrets --seeds "$(seq -s, -f 'db%g:7400' 90)"

Once `tidetable status` is healthy, on load machine `I`, with one fresh seed for all:

    tidetable bench --connect db1:7400 --ca secrets/authority.pem --credentials secrets/admin.credentials \
        --share $I/10 --collector load0:7500 --seed $SEED --viewers 40000000 \
        --load standard --scale 1 --warmup 90 --seconds 680 --faults --victims db12,db56 --json > standard.json

Kill the victims yourself; with these 90 names they are neighbours. The viral run has `--load viral --warmup 60 --seconds 600`, and no victims. Loading the rows takes 2 to 3 minutes, and checking a run 8.
Each load machine checks a tenth of the partitions ([bench.md](../docs/bench.md#several-load-machines)), which takes 8 GB for its viewers' vectors.
Smaller fleets have 444,444 viewers a server, a `--scale` in proportion, and 1, 2 or 5 load machines.

Busy and withheld time are from `/proc/stat`, over the first 600 s. The fixed loop is Python's `sum(i * i for i in range(5_000_000))`, the median of three before the run.

### The wide node

With 16 heirs, all nodes get `--partitions 32 --param N=1024 --heir-spread 16 --balance false`, and the large one `--weight 16`.

1. Start them with `--checkpoint-age 20s --bulk-rate 1GiB/s`, and load the rows:

       tidetable bench ... --load wide --viewers 4000000 --videos 200000 --scale 0.05 --seed $SEED --only rows

2. Once `status` shows no replay debt, restart all with `--checkpoint-age 1h --replay-debt 1h --lineage-size 16GiB` instead.
3. Run the same command with `--only run --faults --warmup 450 --seconds 300 --victims LARGE`, and kill the large node at second 150.

With 8 heirs there are 24 partitions and 3 million viewers, and the scale is 0.0375.

With `--partitions 16`, `--weight 32` and half the viewers and scale, the large node owns every partition and is nobody's heir, so 24 GB of disk will do. That layout has not been timed.

In the layout above, its weight also makes the large node an heir of every other partition, and so it needs about 50 GB of disk. Ours had 24 GB: it filled while loading, and the heirs took over.
So step 1 ran with one line added to `Seating.heir`, which gave the large node no heir's seat. Steps 2 and 3 ran the program unchanged.
The measured run with 16 heirs loaded at `--bulk-rate 192MiB/s`, and began with 0.5 s of the large node's replay debt left over.
