# A producer was told that it differs, and half its events were applied

Found by a model testing the clients.

**Showed:** a producer sent 2,000 other events from offset 0 to a stream of 1,000. It got `ConflictException`, and its second thousand was applied.

**Cause:** the node turned back only the one batch behind a difference, and only if it saw the difference at once.

**Fix:** batches that follow one another on a connection form a `Sequence`. One is taken only if the stream before it holds the sequence's own events: it waits while an earlier one is being compared, and is turned back once one has a conflict.
The same mistake was in three races between senders. A node joined one sender's batch to another's, kept its later ranges when an earlier one had lost, and an epoch joined ranges of two nodes. None of these happens now.
A sender that goes on from `nextOffset()` is turned back at most once, since its retry starts a new sequence. The fix is on the node, so released clients have it too.

**Tests:** `PipelinedBatchesTest`, `ManifestTest`. The latter's test of order joined two nodes' ranges, and now has them from one.
**Cost:** new batches behind a resend wait for its comparison, or for one epoch if the first sending is still under way at the same node.
