# A follower of a dropped output stayed fresh and healthy

Found by a model testing jobs and feeds.

**How it showed.** An upstream renamed an output. No later record reached the follower, and nothing said so.

**Cause.** The catalog keeps a dropped output, which then looked like a quiet one.

**Fix.** `FeedFit` says whether an upstream still gives what a feed takes. The pump sends the remaining records and stops, and a new follower is refused. `FollowerCheck` refuses the upstream's deploy or rollback unless it has `--drop feed:OUTPUT`. A removal needs no flag, since it has always stopped the feed openly. Making every output a duty was rejected, since most have no follower.

**Cost.** A deploy that changes an output asks that output's followers. If one does not answer, the deploy needs the flag.

**Elsewhere.** An upstream that widens a field or stops publishing a table is refused in the same way.

**Test.** `FeedChangesTest`.
