# A version that no longer loaded blocked recovery for good

Found by a model reading the journal.

**How it showed.** A version changed rows, and failed to load after a restart of all nodes. No deploy or rollback helped.

**Cause.** Only that version could replay its lineage, which stayed for about ten minutes even after the version was replaced.

**Fix.** Checkpoints now cover a replaced version's lineage straight after the deploy. If a recovery still needs a version that does not load, the current version's code replays in its place. So the operator deploys the same job with its `define` mended.
The digests in the lineage prove that the rows are the same. If they differ, no row is served, and another jar can be tried.

A rollback alone cannot be that way on, since older code computes other rows than clients have read.

**Cost.** After each deploy, pause or resume, every changed partition is checkpointed once, at an eighth of `bulk-rate` or more.

**Test.** `UnloadableJobTest`: `aMendedJarReplays…`, `aJarThatComputesOtherRows…` and `noRecoveryNeedsAReplacedVersionForLong`.
