# The backup of one job forgot its partitions, memory and workers

Found by a model testing the operator's tools.

**How it showed.** A job of 12 partitions was saved with `backup --job`, removed and restored. It came back with 256, which cannot be changed.

**Cause.** Only `jobs.json` held a job's resources, and only a cluster's backup has that file.

**Fix.** The backup of one named job has them in `resources.json`, under the manifest's checksums. A backup without that file gives the defaults, as before, so the format's number stays.

**Cost.** One small file.

**Test.** `SeveralJobsTest.theBackupOfOneJobHasItsResources`, which failed before the fix.
