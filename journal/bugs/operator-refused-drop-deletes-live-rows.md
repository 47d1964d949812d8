# `table drop` emptied a table that a rollback had brought back

Found by a model testing the operator's commands.

**How it showed.** A rollback declared a table again while `table drop` was deleting its rows. 290 of 500 later events were lost, and the drop then failed as if it had changed nothing.

**Cause.** The command checked first, deleted the rows under the table's live name, and took the name away last.

**Fix.** The name goes first, in one decision, together with the names of the tables of waiting records. A later deploy or rollback gets a new table.
A dropped table takes only deletes whose sender says that it knows of the drop. Taking every delete was rejected, since a client with an old map would have its delete acknowledged, and the delete would miss the new table.

**Cost.** A new kind of request. The `table drop` of 0.7.0 is refused.

**Elsewhere.** `table delete` found its table by name for each row, so it could go on in a new table of that name. It now stops with an error.

**Tests.** `ChangingAJobTest.aDropLeavesTheTableThatARollbackBringsBackMeanwhile` and `aDeleteStopsWhenItsTableIsMadeAnew`.
