# An erasure ended while a paused follower's copy kept the row

Found by a model testing the operator's tools. It came with 0.8.0's erasures that go on by themselves.

**How it showed.** A follower was paused, and a row of its upstream was erased. Once `publish` had dropped the delete, `erase` reported the key as gone. The copy still served the row, and three checkpoints held it.

**Cause.** `FedRows.hasPassed` read the upstream's output at the follower's cursor, found no record there, and took the feed for caught up. It did not look at what the page had missed.

**Fix.** A copy that has missed changes has not passed the erasure until it has been loaded anew. The missed records of a followed output never arrive, so they hold nothing up.

**Cost.** The erasure stays pending for as long as the follower is paused, as the manual says. That also goes for an erasure in a table of the upstream that nobody copies.

**Test.** `FeedStartTest`, which fails without the fix.
