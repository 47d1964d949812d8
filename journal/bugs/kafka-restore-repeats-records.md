# After a restore, a sink writes again what the first cluster made after the backup 

Found by a model testing the Kafka connectors.

**Shows:** the first cluster took 50 events after its backup, and its sink wrote their records. The restored cluster was sent those events again, and the topic had the 50 records twice.

**Cause:** a restore takes the cluster back, and cannot take Kafka back.

**No fix is possible.** The sink would have to know which new records are old ones made again. Say that the first cluster banned ann after the backup and then lifted the ban, and that the restored one bans her.
If that is the first ban sent again, the record is a repeat. If the first was lost with the cluster and this is a new one, a sink that leaves it out leaves consumers believing that she is free. Both histories give the same records, numbers and topic.
Counting does no better, since input that is sent again is cut into other epochs and mixed with new input. So the sink waits for an operator, and the header `tidetable-epoch` shows which records came after the backup.

**Since then** the sink finds out from its predecessor's cursor that this is the case, and refuses to start until it is given a new topic or is told to repeat records: see [the later page](../kafka-positions-and-sinks.md).

**Test:** `RestoredSinkTest`.
