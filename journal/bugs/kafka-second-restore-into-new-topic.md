# A second restore into a renamed topic repeated records

Found by a model reading the [fix to second restores](kafka-second-restore-repeats-records.md).

**Showed:** with a real broker, a backup with 100 unwritten records was restored twice, and both clusters' sinks were given the same new topic. That topic had the 100 records twice.

**Cause:** a sink moved the cursor of the sink that was backed up only if their topic was the same.

**Fix:** it always commits a cursor for its own topic in that sink's group. A restored sink looks there first for its own topic, and then for the old one.

**Test:** `SinkPumpTest.soDoesOneIntoTheNewTopicThatTheFirstWroteTo` has the look-up. The commit was seen only with the real broker.

**Cost:** the account must be able to commit offsets in that group with a new topic too.
