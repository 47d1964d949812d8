# After an output's time is shortened, newer records go before older ones (open)

Found by a model testing the Kafka connectors.

**Showed:** the time went from an hour to 20 s. `follow` printed the five old records and 27 of the next 100, and named no gap.

**Cause:** a chunk's deadline is kept above the one before it only within its shard. A reader from `oldest` takes all that is gone to lie before all that is left.

**Not fixed.** These ways were weighed, and none was built.

| way | what speaks against it |
| --- | --- |
| No deadline before the deploy's time plus the old lifetime. | Nothing but the work: the catalog must get the deploy's batch time, which the engine is not given. This is the one to build. |
| The same, from a shard's first chunk under the new job. | Shards have their first chunks at different times, so the order is still lost. |
| A reader from `oldest` reports a gap if a shard has lost an epoch that is newer than another's oldest. | It only tells of the hole. Shards answer at different epochs, so it would also report gaps on any busy output. |

**Test:** `OutputsTest.expectedToFailRecordsOfOtherShardsAreDroppedInOrderToo`.
