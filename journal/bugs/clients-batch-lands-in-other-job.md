# One job's batch changed another job's rows

Found by a model testing the clients.

**Showed:** `client.send` acknowledged a batch for a named job's source, and applied it to a table of `main`.

**Cause:** Only the source's number went to the node, and each job numbers its own sources.

**Fix:** A source's `Schema` carries its job, and `send` and producers refuse another job's batch. A schema from the public constructors has no job, so its name must match its number.

Rejected: sending the batch to its own job. A program that gave one batch to two jobs would then have fed one job twice, and the other never, without an error.

**Elsewhere:** the same check covers a batch of `main` in a named job, and a batch that outlives its job, since a job's number is never given again.

**Cost:** A program that sends the same events to two jobs must make a batch for each.

**Test:** `ClientsAcrossJobsTest.aBatchGoesToNoOtherJobThanItsOwn`.
