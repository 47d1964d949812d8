# A topic's history as bulk input, and the view of a job

## The problem

A second Kafka source with 9 million records of history got every plain Redis read refused until it had caught up, because its backlog counted as lag. Bulk input existed, but only for clients.
And `status` was healthy while every record of a stage failed.

## What counts as history

| option | verdict |
| --- | --- |
| Only when a parameter asks | The default would stay an outage. |
| Any large backlog | Wrong: after an outage readers count on those records, and must be told. |
| **What Kafka holds when a source first reads a topic** | Chosen. No reader has seen that topic's records yet. A rewind or a mirror stays lag unless `backfill=always`. |

The history's range is part of the partition's state, which commits with each batch. A partition is in its backfill while its position is before the end of that range. A flag would not do: a stream's state changes only with its offset,
so on a quiet topic nothing could ever clear the flag.

## When to go live

Going live at the end that Kafka had at the start would turn all that came during the backfill into lag. Waiting until bulk input has caught up may wait for ever, since bulk input is promised only a sixteenth of the live input.
So history is read in passes, and the first pass that does not gain on the producers is the last. That needs no threshold.

The reader thread never waits for a bulk producer, since it may have live partitions too. It pauses the partition.

**A wrong guess** was that the cluster's shares would pace the start. A first bulk epoch gives each stream six ranges, which suits one file. With 20 partitions on cold nodes that epoch took several seconds.
Now a partition has no more under way than it has had committed. In one run each on a new cluster, stale reads went from 14% to 8%.

## The stale reads that are left

15 million events left 3.3% of reads stale on a new cluster, 0.4% on a warm one, and 0.2% beside live input. In the warm run they came with `EpochBudget`'s trial of twice the size, which took 981 ms.
Aiming bulk epochs at 0.7 of an interval, in place of 0.9, gave 0.1%, 1.2% and none, at 760,000, 1,100,000 and 1,310,000 events a second. That build also had smaller polls and a quicker engine, and each figure is one run.
So it proves no gain, and was not kept. The next thing to try is a trial that is no larger than the slowest recent epoch shows to fit.

## The view

Workers count records and time for each run of a stage in a batch, with one more reading of the clock for the run. Heartbeats carry what was counted since the last one, so there is no new packet.
Counting in `Prepared` would leave out aborted epochs, but read tasks belong to no epoch, and a node that owns nothing sends no `Prepared`.

A failing stage was first to be judged by the share of failures in a window. A window of a minute notices a break a minute late, and a short one never notices a slow stream. Failures in a row have neither fault.
They are counted at the controller, since one node may see only a bad key's records.
