# A topic that is no longer compacted can be taken for a restored one 

Found by a model testing the connectors.

**Shows:** while a source is stopped, Kafka compacts away the last record that it read. The topic's `cleanup.policy` is then set to `delete`. When the source starts, it says that Kafka has lost records, and waits for a start. Nothing is lost, and `status` gives the right offsets.

**Cause:** [the check of the log](kafka-restored-log-skipped.md) takes a gap in a topic that is not compacted for a marker in a restored log. The brokers give only the present policy.

**Why it stayed:** a consumer sees neither a marker nor a compacted record, so both logs give the same answers. Going on at every gap would skip records of a restored log unseen, which is worse than a stop.
Storing the policy with each mark would tell most cases apart. That has not been built.

**Fix:** the source [no longer asks for the policy](../kafka-positions-and-sinks.md), and compares the last few records instead.

**Test:** `LogCheckTest`.
