# Replies that waited their turn filled a node's heap

Found by a model testing the clients.

**Showed:** a thousand HTTP connections each pipelined a long poll and then 127 reads of a 16,000-byte row. The node's live heap reached 2.5 GB, and all input stopped.

**Cause:** a request left the budget for those in flight when its call ended, and only replies over 16 KiB had a budget. A small reply behind an unanswered request counted nowhere. The Redis port shares the code.

**Fix:** such replies are counted, 8,192 for a node. Past that a connection starts a request only when it has no other, so nothing is refused. Counting them as in flight would have let 128 such connections get all others refused.

**Test:** `PipelineTest`. The tester's script ended with 0.3 GB of live heap at 2,000 connections.

**Cost:** one shared counter for each reply that overtakes another. Past the limit, pipelining gains nothing.
