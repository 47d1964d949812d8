# Kafka's leader epoch lives in the stream's offset

## The problem

A broker crashed and lost ten records that had been read. Of the next 25, 15 were applied, and status was healthy. We stored
offsets alone, so a log that had grown back looked like the one that we had read.

Read in kafka-clients 4.4.0: a consumer checks its position against the leader only if the position has a leader epoch
(`SubscriptionState.validatePosition`). `seek(partition, OffsetAndMetadata)` gives it one. With no reset policy, a cut is a
`LogTruncationException`, which has the offset where the logs part unless the leader does not know the epoch. A fetch does not carry
the epoch of the last record, so nothing else notices.

## Options

Only the third was built. The others were rejected on paper.

| where to keep the epoch | why not |
| --- | --- |
| A second stream for each partition, written ahead | Not atomic: a reader that has been replaced can still commit records of the old log under the new epoch. Each change of leader would wait for two commits. And the first stream cannot go back to where the logs part. |
| A new field in `Produce`, `Span`, `StreamPosition` and backups | Four formats change for one producer, and going back still needs a second number. |
| **The high digits of the stream's offset** | Chosen. |

The pair (leader epoch, offset) only grows, even where the offset goes back, because replacing records need a later leader. So R1, backups
and restores carry it unchanged. The costs: the stream's offset is no longer Kafka's, and there are limits of 10^13 offsets and 900,000 epochs.
Decimal digits were preferred to bits so that a person can read both in `backup.json`. A stored offset of an earlier release reads as "no epoch".

## Go on, or stop

To stop would make every read stale and gain nothing, since the lost records cannot be taken back. So reading goes on, and a dead letter commits in the same batch
as the move. It is therefore made once, has an alert, and stays until someone removes it. `expired=skip` does the same, which matters now that parameters carry over.

Where no epoch locates the cut, the old code tried again every 5 s, and so resumed in silence once the log had grown back. Stopping has to be durable. It
uses the mechanism that a mirror needs anyway: a *reading* of a topic is new, started or ended, and any but a name's first waits for a start.

## A start must name its topic

The first idea was that a `start` parameter counts as consent to a new id. But parameters carry over, so `start=earliest` from the first day would
have consented to every mirror. Hence `start=WHERE@ID`. Starting one id ends the others, or a failover and its way back would apply the time between them twice.

## Reflection stays

`TopicWatch` reads the consumer's topic id by reflection. In 4.4.0 no public call of `Consumer`, `ConsumerRecord` or `PartitionInfo` gives it: only the share consumer
has topic ids. Asking a broker instead was tried before and failed ([library-assumptions.md](library-assumptions.md)).
