# A busy partition with early timestamps counted as silent

Found by a model testing Kafka sources. 0.8.0 did not have it.

**Shows:** one partition is 8 s behind another, and its producer's clock stamps the records five minutes early. After ten seconds all its events were late.

**Cause:** dates that lie after their timestamps count as nothing until the timestamps stand in, so the partition reported nothing at all.

**Fix:** it now reports `TimeReport.UNCOUNTED`, which is a sign of life and moves nothing. My first idea was to count every such record so. But then a partition whose dates are six hours ahead holds all others back, which `aPartitionWithOnlySuchDatesHoldsNoOtherBack` forbids. Such dates cannot turn late soon, so the clock ignores the sign if they are over a jump ahead of all counted times.

**Cost:** a partition whose dates are all up to 14 minutes ahead of their timestamps holds the watermark for that long, at the start and after each deploy.

**Test:** `PartitionJumpsTest.butOneWhoseTimestampsAreTooEarlyIsWaitedFor`.
