# After an output's time was shortened, newer records went before older ones

Found by a model testing the Kafka connectors.

**Showed:** the time went from an hour to 20 s. `follow` printed the five old records and 27 of the next 100, and named no gap.

**Cause:** a chunk's deadline was kept above the one before it only within its shard. A reader from `oldest` takes all that is gone to lie before all that is left.

**Fix:** with each epoch, owners report the last deadline of their shards. A deploy that shortens the time puts the latest of them into the catalog (`OutputFloors`), and no new chunk has an earlier one.
A controller that has yet to commit an epoch knows none, and takes the present batch time plus the old time.

| rejected on paper | why |
| --- | --- |
| Always the deploy's time plus the old time. | An output that is still empty would keep new records for as long as the mistake that the deploy mends. |
| The same, from a shard's first chunk under the new job. | Shards have their first chunks at different times, so the order is still lost. |
| A reader from `oldest` reports a gap if a shard has lost an epoch that is newer than another's oldest. | It only tells of the hole. Shards answer at different epochs, so it would also report gaps on any busy output. |

**Tests:** `OutputsTest.recordsOfOtherShardsAreDroppedInOrderToo`, `OutputsTest.aShorterTimeHoldsAtOnceIfNoRecordIsKept`, `OutputFloorsTest`.

**Cost:** 16 reads of a row for each output in each epoch, over the whole cluster. A job that an earlier release shortened gets no floor, since its lineage must replay as it ran.
