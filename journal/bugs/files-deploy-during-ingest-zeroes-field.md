# A deploy during `ingest` zeroed a renamed field

Found by a model testing the clients.

**How it showed.** A deploy renamed a source's field, or added a choice field, while `ingest` ran. The command ended with 0, and its remaining events counted with 0 or with the first choice.

**Cause.** The events were packed by the old schema, but `StreamWriter` labelled their batches with the client's newest one. The nodes so took it that the sender knew the new fields, and skipped their check.

**Fix.** Batches of new events carry the schema by which they were packed. The nodes refuse them if the job would misread them, and a second run reads the rest by the new schema.

**Elsewhere.** The other users of `addPacked` send rows, letters or records of the cluster's own streams, which that check does not cover, or events that are only compared.

**Cost.** None.

**Test.** `EventSenderTest.aBatchNamesTheFieldsThatItWasPackedByAndNotThoseOfALaterDeploy`, which failed before the fix.
