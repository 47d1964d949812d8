# A restore that was given up says "restored" when it is run again

Found by a model testing the operator's tools.

**Showed:** `restore` is interrupted after its rows and before its offsets, given up as the manual says, and run again. It reports success with no offset set, so 2,100 resent events count as 4,200.

**Cause:** `RestoreTarget` took any job without `tidetable.restoring` for a finished restore, and compared only the job and the rows. Idempotency keys and a sink's records could be missing in the same way.

**Fix:** a restore leaves a mark, a stream without events, once its rows, keys and sinks' records are in. The offsets come last, since a closure among them could cover the mark's name. A later run succeeds only if the mark and every offset are there.

**Test:** `UnfinishedRestoreTest`. **Cost:** a restore that an earlier release finished is refused if it is run again.
