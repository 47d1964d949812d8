# After a rollback, a copy missed changes for good

Found by a model testing jobs and feeds.

**How it showed.** Each change of a row with a newer choice became a dead letter, and reads were unmarked.

**Cause.** The built-in stages read a choice through the running jar's enum.

**Fix.** They copy its number. A published output's fields are as wide as the table's stored ones, so no stored value fails to fit.

**Cost.** None.

**Elsewhere.** If one of the job's own functions failed on a change, the published record was undone too, and a resend published it late. The change is now published apart from those functions, and a resend does not publish it again. An empty string in a followed output's record makes a dead letter if the source requires the field, and does not stop the feed.

**Test.** `PublishedTableTest`.
