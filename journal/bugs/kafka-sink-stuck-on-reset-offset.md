# A reset of its group stopped a sink for good

Found by a model testing the Kafka connectors.

**Showed:** after Kafka's tool had set the group's offset, the sink failed again and again, and status named no way on.

**Cause:** the sink parsed the metadata of any committed offset as its cursor.

**Fix:** an offset without a cursor counts as none, so the sink waits for a start.

**Tests:** `SinkTest.anOffsetThatKafkasToolsHaveSetIsNoCursorAndThatOfAnEarlierReleaseIs`.

**Cost:** none.
