# One large dead letter blocked the whole restore

Found by a model testing the limits.

**Showed:** `restore` refused a letter whose record was about 1 MiB, and loaded no table.

**Cause:** a row is restored as one event, and a letter is a whole event with a key and a cause on top.

**Fix:** events of `import:dead_letters` may be 16 KiB larger than others. That mends existing backups too, which keeping less of the record would not.

**Tests:** `BackupCommandTest`.
**Cost:** none.
