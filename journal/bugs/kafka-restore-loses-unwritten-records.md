# After a restore, a sink lost what it had yet to write

Found by a model testing the Kafka connectors.

**Showed:** a backup was taken while the sink was 100 records behind. After the restore and the start that status asks for, the topic lacked those 100.

**Cause:** a restore did not load outputs, and the new sink's group has another name, so it never saw the old cursor.

**Fix:** a backup has the rows of each output that has a sink, with the cluster's id (`BackupSinks`). A restore puts them into the new output's table under keys that no follower reads (`Predecessor`), so they keep their epochs and numbers.
A sink that starts at `oldest`, or on a new topic, asks the brokers for the old sink's cursor and reads on from there (`Inheritance`). It commits cursors of the old cluster until it reaches its own records, so it stays exact through failovers.
The rows go into later backups too, so a cluster may be restored again before its sink has run. They are kept for the output's time from the restore, and count as missed after that.
A sink that had outlived its output made the last step of a restore fail, by reading. Its table is now restored too.

**Rejected on paper:** to load the records as the new output's own, since followers would get them a second time. To write them from the `restore` command, which would need Kafka to be up, and would write to a live topic from a mere trial.

**Left:** backups of the fifth release and before have neither the records' numbers nor the cluster's id, and `restore` says that their records stay in the folder. So do those of an output whose sink was not named at the backup.
[Repeats](kafka-restore-repeats-records.md) are another matter.

**Tests:** `RestoredSinkChecks`, `SinkPumpTest`.

**Cost:** a backup has such an output twice. For the output's time after a restore, it takes up to twice its memory. If the brokers have lost the old cursor, `oldest` writes all of the backup's records again, and status says so first.
