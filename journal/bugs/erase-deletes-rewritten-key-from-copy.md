# An erasure could make a copy differ from its table

Found by a model reading the code.

**How it showed.** A key that was written again between the upstream's erasure and the follower's was missing from the copy.

**Cause.** The follower's erasure deleted the copy's row, although its feed had already done so.

**Fix.** An erasure leaves a copy's rows to its feed, unless that feed has lost its table.

**Cost.** One more snapshot for each copy in an erasure.

**Test.** `FeedChangesTest`.
