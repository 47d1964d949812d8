# Two different batches that skip offsets were both answered as committed

Found by a model testing the clients.

**Showed:** two producers sent other events for the same offsets, with gaps, through different nodes. Both succeeded, and one's events were dropped.

**Cause:** every range that skips offsets had the same checksum, so the loser found "its" range committed.

**Fix:** such a range has the checksum of its bytes, made negative. No part of it is compared, as before, but the loser now gets `OverlapException`. The stored -1 is one such value, so no format changes.

**Test:** `PipelinedBatchesTest`. **Cost:** up to nine more bytes for each such range in a commit.
