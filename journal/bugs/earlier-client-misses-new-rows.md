# A client of 0.8.0 made wrong backups, and left erased keys in histories

Found by a model, before any release had windows, joins, histories or indexes.

**How it showed.** The command of 0.8.0 backed up a cluster of 0.9.0 just after a deploy had added an index and a derived table. The restored table counted 553,387 of 600,000 rows for good, and the index found 126 of 200 rows. A read as of a time before the history's deploy gave a later value, where the first cluster refused it.
That command's `erase` ended as done, and left the row's history, with only a note that a table which was not named still had the key.

**Cause.** Backups and erasures run in the client, and go by the catalog. A node leaves out for an old client what the client's format lacks. So the command did not wait for existing rows to be taken in, did not save when each history began, and did not know which tables belong to a row.

| option | verdict |
| --- | --- |
| Refuse such a backup at the restore. | Too late: it may be the only one. |
| Have the restore build everything anew. | It cannot tell which rows a user's derived table has counted. |
| **The node refuses an old client's backup or erasure, if the job keeps rows of a new kind** (`EarlierTools`). | Chosen. No job of 0.8.0 is affected, and the refusal names the release to use. |

A later release that adds a kind of rows must name it in `EarlierTools`.

**Test.** `EarlierToolsTest`.
