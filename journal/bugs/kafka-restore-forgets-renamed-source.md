# A restore forgot which Kafka source a renamed one had replaced

Found by a model testing the clients.

**Showed:** after a rename, a backup and a restore, a deploy of the old name applied 20 records twice. In a cluster that had begun with the current job, the restore stopped the live source instead.

**Cause:** a reading's state names the replaced source by its number. A backup and a restore each number the sources anew, but copied the state unchanged.

**Fix:** both renumber the sources in such a state, by their names. No format changes. No release has stored such a number.

**Cost:** none.

**Test:** `RenamedSourceTest`, which failed before the fix. It restores twice in a row.
