# Outputs and a table's changes

## The problem

Nothing could hear of a ban. Records had to leave the job exactly once, in the order of the epochs, through replay, standbys and failover, without a reader ever holding up an epoch.

## Where the records live

Only the last of these was built. The others were rejected on paper.

| design | why not |
| --- | --- |
| A log of its own beside lineage | Replication, repair, scrub, clean-up and standbys would each need a second path. |
| Read them out of lineage | Lineage goes when a checkpoint covers it, so a stated time would pin it, and replay debt with it. |
| One row a record, as dead letters are | About 60 bytes of header, key and index for a record of 40, and reading from an epoch is a scan. |
| Chunks in the partition that made the record | No shuffle. But a reader asks 4,096 partitions for each epoch, and a replay would have to run the maps after a fold, which it now skips. |
| **Chunks in 16 shards, behind an ordinary stage** | The price is one more shuffle, each record in lineage as well as in checkpoints, and an output on 16 nodes at most. |

The protocol gained one read request and nothing else. A shard's head never expires and counts its records, which is how a reader learns exactly how many it missed.
A chunk's deadline is never before that of the chunk ahead of it. Otherwise a deploy that shortens the time would leave holes, and the search for a cursor would go wrong.

The cursor is 16 offsets. A single place (epoch, shard, index) would give one total order, but neither the count of missed records nor the backlog.
What was missed comes inside a page and not as an error: the place to resume from expires with the next epoch, so a reader that took a second to react would be refused for ever.

## Changes

- They are noted only by the live owner, and sent after the last round that writes the table. Sent at once, an update's change waits a round in another partition, and can sort behind a fold's later change of the same key.
- Only fields that the job names are copied and compared. So a million writes a second to `viewers` make no change unless `banned` moves. Noting them took 0.08 of a core.
- The sweeper could not report expiry. It runs at a different pace on owner and standby and not at all in a replay, so a failover would lose or repeat reports. For a watched table it only finds the rows, and a record in lineage removes each.
- Imports are not changes, because a restore imports every table, and would fold the derived ones a second time.

A job without either pays two null checks a record. In `EngineBenchmark`, with and without them on a busy machine, the first round took 7.4 to 8.3 and 7.9 to 8.7 times as long as routing, which has none. The difference is below the noise.

## The sink

It is a follower on one node, and a Kafka transaction commits each page with its cursor. Keeping the cursor in the cluster would need a two-phase commit, whose open transaction a new producer cannot resume through Kafka's public interface.
A sink on each shard's owner would scale further, but would lose the order of epochs within a Kafka partition. One node writes 200,000 records a second on 0.4 of a core, half of it inside Kafka's producer.

The first version fell behind: at 200,000 records a second a consumer was 10 s late, with the sink's thread mostly idle. I had put the reading of slices on workers, to keep it off the threads of point reads.
But a worker is free only between epochs, so the sink got about one page an epoch, and could never catch up. Slices are now read on the caller's thread, and the next page is fetched while one is written.
The delay fell to 0.64 s on as busy a machine, and 0.45 s on a quieter one. The two changes were not measured apart.

Beside 0.5x, the first version was run twice, while other work kept the machine's load between 30 and 100. Both runs missed the service levels and had no wrong answer, and Kafka had as many records as the job made.

| records a second | cores | read p99 | update p99 | consumer's delay, p50 |
| --- | --- | --- | --- | --- |
| 400,000 | 7.6 | stale | 86 ms | 24 s |
| 200,000, partly profiled | 7.7 | stale | 118 ms | 1.4 s |

In that profile the sink took 0.5 of a core, appending on owners and standbys 0.08, and the ranks that keep order through the shuffle 0.13.

## Backups

A restore starts epochs again, so it cannot load records under their own. Loading them as new ones would write them to Kafka twice. They are saved as a file and left there.

The restored cluster still makes again what the first one made after the backup, and at first its sink wrote that without a word. So did a sink whose group had expired.
The second run's records cannot be matched with the first's, since epochs, batch times and the order among streams differ. So the sink refuses instead: with no cursor at the brokers, it starts by itself only on a topic that has never had a record.
A mark in the backup was the other way to notice a restore. It would have missed a lost group, and a sink that was named after the backup.
