# A restore gave a paused follower the records that waited for it

Found by a model testing the operator's tools.

**How it showed.** A follower was paused because its code was wrong, and its upstream went on. After a restore of both, the job was still paused, but the wrong code had folded every waiting record.

**Cause.** The restored cluster has no place for the records that were on their way, so `restore` sends them to the follower itself. `IngestService` let feeds pass a pause for that purpose.

**Fix.** That exception is gone. `restore` serves all other jobs, and then asks for a second run after `job resume`. If no record waits, the feed is moved on while the job is still being restored, and one run is enough.
The second run refuses records that lack a field which the mended job has added.

**Rejected.** Keeping the records in the cluster would spare the second run. It needs a hidden table that erasures, backups and deploys all know.

**Test.** `FeedChangesTest.givesAPausedFollowerNoRecords`, and `FeedGateTest.aPausedFollowerTakesNoRecordsOfAFeed`.
