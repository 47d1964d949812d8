# Restoring a backup of the fifth release stranded the dead letters of a look-up in event time

Found by a model testing the operator's tools.

**Showed:** the restore renamed their source to `backup:retry:STAGE`, and `resend` kept them as letters that cannot be sent.

**Cause:** that stage's source is now `retry:held:STAGE`. `RestoredSources` kept a letter's own source only if it was not live in the backup.

**Fix:** a letter also keeps its source if the cluster has one of that name that packs alike, live or not. `resend` then finds the stage's present source, as it does after an upgrade in place.

**Tests:** `RestoredSourcesTest`, `faults/upgrade`. **Cost:** none.
