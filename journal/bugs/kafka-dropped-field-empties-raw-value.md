# After a rollback, a Kafka source with one bytes field got empty values

Found by a model testing the connectors.

**Showed:** a deploy gave such a source a second field, and was rolled back. Values were then read as JSON. An object became an event with an empty value, with no dead letter, and anything else a letter that no resend could deliver.

**Cause:** a source keeps the fields that a job has dropped, and `RecordFormat` counted those too.

**Fix:** each deploy lists the fields that its job lacks (`DroppedFields`). They no longer count when a reader decides whether it takes the value as it is, or needs it at all.
In JSON they are still read, so that a rollback finds them in records that wait. With an `envelope` the value stays JSON.

**Test:** `RecordDecoderTest.aFieldThatTheJobHasDroppedDoesNotMakeTheValueJson`, and the case itself with a real broker.

**Cost:** one more entry in the catalog for a source that has lost a field. A job that the fifth release deployed needs one deploy.
