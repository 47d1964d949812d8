# A fence after 200 ms, built and left out

## The problem

A pause of under 700 ms is waited out, so the updates of the node's partitions wait as long, and the longer pauses make reads stale. With [witnesses](witnesses.md) and [lookouts](lookouts.md), nothing but the detection stands between a silence and a failover.

## What was built

It is in [experiments/quick-fence](../experiments/quick-fence). While epochs commit, each node sends a pulse to two neighbours every 50 ms, and a thread that does nothing else echoes it. A watcher counts periods and not time, so its own stall blames nobody.
When both watchers have missed four periods, the controller fences the node, but only if all of this holds:

- No other node is silent, most are not short of processor time, and fewer than a third are out.
- The node is warm, and its heirs have little to load.
- Its input would move at once. That leaves out jobs with Kafka or feeds, and nodes with senders that give no progress reports.

## What it gained

Each row is one run of `pauses`. Both rows of a pair on real nodes had the same build and the same faults, on a busy machine, with only the quick compiler.

| | fence | stale | bad Redis | update p50, ms | update p99, ms | tick to commit, ms | healthy after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 simulated nodes, without the quicker beat | 700 ms | 3.5% | 3.5% | | 563 | | |
| | 200 ms | 0.4% | 1.6% | | 292 | | |
| 15 real nodes and the load on eight cores | 700 ms | 2.6% | 2.6% | 2.1 | 618 | 61 | at once |
| | 200 ms | 1.7% | **8.3%** | 5.2 | 324 | 119 | 16 s |
| 7 real nodes and the load on three cores | 700 ms | 10% | 16% | 8 | 741 | 116 | at once |
| | 200 ms | **26%** | **49%** | 17 | 803 | 229 | 8 s |

Detection works: among the 15 real nodes, the record was proposed 165 to 250 ms after the pause began, and the new segments about 100 ms later. An earlier form of the rule fenced nobody in 45 s of calm there.

**But a fence is not cheap, and the simulator does not show why.** Its cost is what follows. A fifth of all partitions change their replica sets, lose a standby, and move back in eighths, and each of those moves is a routing version.
With a fence every 1.5 s that never ends: up to 2,471 partitions were short of copies, one node owned twice its share, and epochs took twice as long.
Many slow Redis reads began soon after a pause and ended with its fence. We take those for reads of partitions whose standby had not been rebuilt, but did not trace them.

## A wrong guess

The first form raised the limit by four times the median of the nodes' recent delays. The pauses themselves raised that median, so fences came after 340 to 700 ms, which is the worst time: 8% of reads were stale. The rule now fences by 300 ms or not at all.

## What must come first

1. A node that returns within seconds should find its old terms nearly intact: no base checkpoints, no new standbys, and one move back.
2. The rule should time its own failovers, and stop fencing early where they take longer than the pauses do.
3. Kafka's readers restart on every node whenever the list of fetchers changes, since that list is part of each reader's task. Moving only the lost share needs readers that can take on and give up partitions.
