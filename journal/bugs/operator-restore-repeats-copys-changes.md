# A restore repeated all of a copy's changes

Found by a model testing the operator's tools.

**How it showed.** 100 bans became 200 strikes.

**Cause.** A reload deleted every row of the copy and wrote it again.

**Fix.** `SurplusKeys` finds the rows that the table lacks by merging two scans, and only those are deleted. A row that is written as it was makes no change. A set of all keys was rejected, since a named job's heap is small.

**Cost.** A reload scans the upstream's keys once more, and sends far fewer deletes.

**Elsewhere.** A gap and a change of fields use the same reload.

**Test.** `FeedChangesTest` and `SurplusKeysTest`.
