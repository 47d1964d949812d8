# A restore gives a paused follower the records that waited for it

Open. Found by a model testing the operator's tools.

**How it shows.** A follower is paused because its code is wrong, and its upstream goes on. A backup of both is restored. The job is still paused, but the wrong code has folded every waiting record. A paused job's copies do not load, so those records' look-ups also find each copy as it was at the pause.

**Cause.** The restored cluster has no place for the records that were on their way, so `restore` sends them to the follower itself (`UnfedRecords.restoreAll`). `IngestService` lets them pass a pause for that purpose.

**Why it is open.** No fix has been built. The short one is to stop such a restore, and to ask for a second run after `job resume`. Every restore of a paused follower would then fail, also for the backups of 0.7.0, and the job could not be resumed without the backup at hand. The right one keeps the records in the cluster until the job runs, which needs a new stored format.

**Test.** `bugs/operator-restore-feeds-paused-job`.
