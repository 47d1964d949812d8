# A feed's `skip` accepted a second gap

Found by a model testing the operator's tools.

**How it showed.** `status` offered a `skip` for one record that lacked a field. Before the operator had deployed it, good records behind that one expired, and the same value skipped those too.

**Cause.** Both kinds of gap were named by the stream's offset, which stands still while the feed waits.

**Fix.** The value for a lapse also depends on the epoch in which the lapse ended.

**Test.** `FeedChangesTest`.
