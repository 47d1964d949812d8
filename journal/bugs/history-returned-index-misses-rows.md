# An index that a rollback brought back gave part of the rows as all

Found by a model that checked clients' histories.

**How it showed.** Clients that had been idle during a deploy and its rollback got 4 to 15 of 30 rows from `by`, unmarked.

**Cause.** The client judged the fill by its old catalog. The read then met the new catalog, and went on by the index's name, which now meant a new, half-empty table. The nodes did not mark an index that was being filled.

**Fix.** A query runs again if the number of one of its table's indexes has changed meanwhile, as it already did for the table's own number. The nodes now mark the index too. The client keeps its check of the fill's progress, because the stale mark cannot tell a half-filled index, which `by` must refuse, from an old epoch, which it may serve.

**Cost.** One repeated query for each client after such a deploy.

**Test.** `UnfinishedTablesTest` for the client, and `WholeTablesTest` for the mark.
