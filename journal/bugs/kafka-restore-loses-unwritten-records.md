# After a restore, a sink lost what it had yet to write

Found by a model testing the Kafka connectors.

**Showed:** a backup was taken while the sink was 100 records behind. After the restore and the start that status asks for, the topic lacked those 100.

**Cause:** a restore did not load outputs, and the new sink's group has another name, so it never saw the old cursor.

**Fix:** a backup has the rows of each output that has a sink, with the cluster's id (`BackupSinks`). A restore puts them into the new output's table under keys that no follower reads (`Predecessor`), so they keep their epochs and numbers.
A sink that starts at `oldest`, or on a new topic, asks the brokers for the old sink's cursor and reads on from there (`Inheritance`). It commits cursors of the old cluster until it reaches its own records, so it stays exact through failovers.
The rows go into later backups too, so a cluster may be restored again before its sink has run. They are kept for the output's time from the restore, and count as missed after that.
A sink that had outlived its output made the last step of a restore fail, by reading. Its table is now restored too.

**Rejected on paper:** to load the records as the new output's own, since followers would get them a second time. To write them from the `restore` command, which would need Kafka to be up, and would write to a live topic from a mere trial.

Backups of the fifth release and before have neither the records' numbers nor the cluster's id, only a file of the records as JSON. A restore makes a log of that file (`OutputFileRows`), under an id that it derives from the backup's.
No cursor fits it, so `oldest` writes all of those records, also the ones that the first sink had written. With a real broker and a backup by that release, all 100 unwritten records arrived, and the other 50 came twice.

**Left:** the records of an output whose sink was not named at the backup stay in the folder. In such an earlier backup, so do those of an output that the job had dropped, and `restore` says so.
[Repeats](kafka-restore-repeats-records.md) are another matter.

**Tests:** `RestoredSinkChecks`, `SinkPumpTest`, `OutputFileRowsTest`.

**Cost:** a backup has such an output twice. For the output's time after a restore, it takes up to twice its memory. If the brokers have lost the old cursor, `oldest` writes all of the backup's records again, and status says so first.
