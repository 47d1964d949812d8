# Sick machines in the simulator

## The problem

A model that stressed real processes of cfb39775 found that the worst faults are machines that work badly, but work on. The simulator had few of those, and measured no updates. A fence was also free in it, although a failover's record holds a real protocol thread for 30 to 175 ms. A design that fences sooner would have looked better there than it is.

So `simulator/simulate weather` now has sick machines, costly records, stalled hosts and slow senders, and seeds draw the sicknesses too. The product did not change. [Testing](../docs/contributing/testing.md#simulated-measurements) explains the kinds, settings and columns.

## Today's figures

The product is that of commit 6327a485, which judges health as cfb39775 does. A run repeats exactly only while the code is unchanged. The real figures come from five to nine nodes on six cores, with 4,096 partitions and one hot key. The simulated keys are evenly spread. On real nodes, bad Redis reads were about as common as stale ones. Two figures in a cell are from two runs.

    simulator/simulate weather 7 60
    simulator/simulate weather 7 60 lossy-node stuttering-disk slow-controller slow-link dead-link crash-loop seed=2
    simulator/simulate weather 7 60 lossy-node seed=3

| kind | stale | bad Redis | update p99, ms | levels back | fenced | real: stale | real: update p99, ms | real: recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` | 0 | 0 | 23 | | nobody | 0 | 5 to 20 | |
| `lossy-node` | 7.5%, 19%, 5.1% | 8.5%, 21%, 5.7% | 255, 383, 203 | 10, 30, 5 s | the node; twice with seed 2 | 20%, 35% | 353 | none; **never fenced** |
| `stuttering-disk` | 0.7%, 1.3% | 0.7%, 1.3% | 347, 370 | never | nobody | 0 | 387 | none |
| `slow-controller` | 97%, 98% | 99%, 99% | 410, 408 | never | nobody, and it keeps the lead | 96%, 100% | 411 | none |
| `slow-link` | 0, 0 | 0, 0 | 105, 107 | never | nobody | 0 | 103 | none |
| `dead-link` | 12%, 12% | 13%, 12% | 84, 73; at most 3,194 | never | one end, three times | 12% | 38; at most 3,000 | stalls again after 24 s |
| `starved-node` | 0 | 0 | 27 | at once | nobody | not measured | | |
| `crash-loop` | 0, 0 | 0.3%, 1.1% | 430, 401 | never | nobody | 0 | 252 | 1 s each time |
| `kills` | 0 | 1.9% | 369 | 0.6 s | nobody | | | |
| `quick-kills` | 0 | 2.2% | 564 | 0.7 s | nobody | 7%; 15% bad Redis | 950 | 5 s after the last |
| `controller` | 0 | 1.5% | 451 | 0.9 s | nobody | 1.4% | | |
| `pauses` | 3.7% | 3.7% | 713 | never | one node | 8%; 9.6% bad Redis | | |
| `freezes` | 0.8% | 1.0% | 264 | 5.2 s | each victim | 0.2 s for one freeze | 733 | |
| `frozen-controller` | 2.7% | 3.6% | 951 | 11 s | each victim | 0.7 s for one freeze | 1,208 | |

The real figures for `controller` and `pauses` are from `bench/weather`, on 15 nodes. Among the sick machines, only the dead link was named by `status` at the end. Under `quick-kills`, one node came to own 5.3 times its share of the partitions.

| command, after `simulator/simulate weather` | stale | bad Redis | update p99, ms | fenced |
| --- | --- | --- | --- | --- |
| `7 60 calm work=40` | 1.4% | 1.4% | 23 | nobody |
| `7 60 starved-node work=40` | 13% | 13% | 28 | nobody |
| `7 60 calm stalls=12` | 0 | 0.03% | 79 | nobody |
| `7 60 pauses stalls=12` | 10% | 11% | 759 | nobody |
| `15 60 pauses partitions=6` | 2.8% | 2.7% | 561 | one node |
| `7 60 kills record=0` | 0 | 0.3% | 366 | nobody |
| `7 60 kills record=300` | 0 | 0.7% | 434 | nobody |
| `7 60 kills move=300` | 0 | 2.2% | 357 | nobody |

## Where not to trust it

- **Six kills are too few to compare bad Redis reads.** They came out at 0.3%, 1.9% and 0.7% for records of 0, 80 and 300 ms. The harm of a kill probably depends most on where in the beat it falls. Use longer runs and several seeds.
- **The lossy node is fenced too readily.** The simulator fences it for late tasks or silence, and real runs never did. Until then it does about as much harm as on real nodes. A rule for lost packets must be proven on real processes.
- **Deaths are too cheap.** `quick-kills` makes no read stale here, and 7% on real nodes. Simulated rows are few, and loading them takes no processor from other work.
- **A starved node needs a busy cluster.** Workers' tasks take three times as long, but they do not queue for cores, so no backlog builds up. At `work=40` even the calm cluster misses its levels now and then, so compare the stale reads, and not the time of recovery.
- **The control log is a model.** Its commits wait for a majority's slow links and lost packets. Its elections, its confirmations of the leader and its disk feel no sickness.
- **Only the probes feel a sick machine's links.** Producers do not. The probes also have the newest map at once.

## How each is simulated, and why

| what | how | what else was considered |
| --- | --- | --- |
| lost packets | A lost message holds up its connection. Half of the losses are mended in a round trip. The others wait 200 ms, and each further loss doubles the wait. | The half is a guess. I hoped that a larger share would keep the node from being fenced, as on real nodes. With 65% and 80% it was still fenced, in four runs of four, so I kept the half. The older random hiccups strike all nodes alike, and so have no culprit. |
| a slow sync | Each writing task of the disk, trial syncs included, may start late. | Delaying the sync itself would be exact, but a simulated task runs in one instant, and the product reads the clock inside it. |
| a third of the processor | The protocol thread runs for 10 ms in 30, and reports the rest as a delay. Workers take three times as long. | Pausing the process would report pauses, for which a node is already fenced. A real node does not count the wait for a core as a pause. |
| a costly record | A fence, a removal or a takeover holds each protocol thread for 40 to 120 ms after it is applied. | The cost does not follow from the work done. When a record becomes cheaper on real nodes, lower the default of `record` to what was measured. |
| levels back | The last second in which over 2% of calls were bad. | The first good second would call the dead link's cycle a recovery. A fixed 20 ms for updates fails in a calm simulated cluster, whose disks have rare long delays. |

## Seeds

`Nemesis` has seven more faults, with amounts drawn from the seed: lost packets, slow links, slow links of the controller, one slow link, a stuttering disk, little processor time and a crash loop. It had a dead link already. Seeds 0 to 899 passed with them. Each new fault struck 23 to 90 times in the first 300.
