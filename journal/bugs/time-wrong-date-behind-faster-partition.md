# One wrong date counted at once if another partition was further on

Found by a model testing the clients.

**Showed:** one Kafka partition was at 20:00, and another at 12:01. The slow one got one record dated 18:00. The watermark followed it, and the ordered records after it became dead letters.

**Cause:** a jump was measured from the source's newest time, not from the partition's own. [A wrong date after a real gap](time-wrong-date-after-real-gap.md) had the same cause.

**Fix:** one rule, in `PartitionJumps`. A jump is measured from its partition's own time, and counts once it has had a wait of its own in which the partition has not returned. A read task reports the runs between its jumps, so a jump within a read is judged like one between two reads. A record of a replay that is stamped with the present is a jump too.
The rule uses new kinds of report. The code for the earlier kinds stays, so that older lineage replays to the same digests.

**Rejected:** taking back a time that has already counted whenever its partition returns. One sender without a clock would then hold the watermark for good.

**Left:** if most records of one read are wrongly dated, a right one after them looks like a straggler. The wrong date counts unless another read returns within the wait. Right records that are followed by a majority of stragglers are no return either. A source's first records count at once if they are about the present, or cover more than the lateness.

**Cost:** the watermark now waits after every real gap in a partition, also within a read, behind other partitions, or up to the present. So it trails a replay with many gaps by ten to twenty seconds. After such a gap, a sender that keeps giving the older times holds the watermark there, until [most records outvote it](time-slow-device-holds-watermark-after-gap.md).

**Test:** `PartitionJumpsTest`, with a seeded comparison against a model of the manual. Most of its seeds, and the scripted cases of both bugs, failed before the fix.
