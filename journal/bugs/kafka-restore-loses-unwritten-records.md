# After a restore, a sink loses what it had yet to write, or writes records twice (open)

Found by a model testing the Kafka connectors.

**Showed:** a backup was taken while the sink was 100 records behind. After the restore and the start that status asks for, the topic lacked those 100. Where the old sink had written past the backup, 50 were there twice.

**Cause:** a restore does not load outputs, and the new sink's group has another name, so it never sees the old cursor.

**Not fixed, and no fix was built.** For the loss, a backup would keep each shard's rows with their record numbers, and a restore would load them with the old cluster's id.
The new sink would fence the old transactional id, read the old group's cursor, and go on from its numbers. The loaded chunks' epochs must first be mapped below the new cluster's, since readers merge shards by epoch.
That would not end the repeats. Input that is sent again is cut into other epochs, so the new records cannot in general be matched with those that the old sink wrote.

**Test:** [bugs/kafka-restore-loses-unwritten-records](../../bugs/kafka-restore-loses-unwritten-records/run), which is expected to fail. With `--ahead` it shows the repeats.
