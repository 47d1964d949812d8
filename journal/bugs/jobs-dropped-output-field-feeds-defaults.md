# A follower took a dropped field's default for a value

Found by a model testing jobs and feeds.

**How it showed.** An upstream renamed a field, and the follower read every ban as lifted.

**Cause.** An output keeps its dropped fields, and the feed compared itself with that list.

**Fix.** The deploy is refused, as for a dropped output. If it is forced, the catalog dates a `Lapse` by epochs, and the pump stops at the first record in it. A look at the running job alone was rejected: after a rollback, a follower that had been paused would get the defaults.

**Cost.** The catalog gains a list, in format 7.

**Elsewhere.** A rollback is dated like a deploy. A backup saves no unfed records if the feed would stop at one of them, which also keeps it from packing a choice that the follower lacks.

**Test.** `FeedChangesTest`.
