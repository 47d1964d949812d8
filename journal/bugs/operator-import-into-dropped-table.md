# An import was confirmed, and its rows landed in a dropped table

Found by a model testing the operator's commands.

**How it showed.** An import connected. Its table was then dropped and declared again. The import reported success, and the new table was empty.

**Cause.** Nodes refused updates for a dropped table, but not batches. Its import source stayed live.

**Fix.** A node refuses new rows for a source whose name says that its table was dropped or replaced. At each tick it also refuses those that it already holds. A resend of committed rows still gets its answer.
Marking the source as not live was rejected: stored catalogs have it live, and a job loads only if it gives the catalog that was stored.

**Cost.** A test of a name for each batch.

**Elsewhere.** The same check covers Java producers, HTTP posts, and tables that a restore has replaced. `erase` now also deletes a key from the dropped tables that had its table's name, and `table drop` frees their rows.

Only the command checked that a restore's target was empty. The controller now refuses to begin a restore once another has begun to load. `retire` skipped its guard for named jobs if it got no status, and now fails.

**Test.** `DroppedTableTest`.
