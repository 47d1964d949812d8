# The marks of unfinished epochs reached the readers of `TABLE_feed`

Found by a model testing the fixes to feeds.

**How it showed.** Readers got deletes of the key "". No release had this bug.

**Cause.** The first fix for expiries in copies sent its mark as an ordinary record.

**Fix.** The mark sets a field in the head of one shard, which the pump reads after each page. Filtering in the client was rejected, since released clients would still get the records.

**Cost.** One point read for each poll of a copy's feed.

**Elsewhere.** A new `ExpiryQueue` knew no pace, so a deploy made epochs unfinished without need. It now takes the rows of one deadline together.

**Test.** `PublishedTableTest`.
