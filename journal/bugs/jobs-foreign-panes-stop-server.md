# Imported panes of another job let one update crash the nodes for good

Found by a model testing jobs.

**How it showed.** The panes of a `max` were imported into a job whose field of that name was a `quantile`. An update then made the key's row, and each node that tried it crashed, also after a restart.

**Cause.** Nothing checked imported panes, and a new row read them outside any attempt.

**Fix.** There are three parts.

- `PaneCheck` makes a dead letter of an imported row that is damaged, or of another measure or span. Rows now carry a mark of what each field computes. A row from 0.9.0 has none, and is judged by its cells and the time of its next change, which cannot tell a sum from a maximum.
- A write that makes a row goes through even if the key's panes cannot be read, as after the restore of such a backup. The window's fields stay at 0.
- A firing that fails on such panes makes one dead letter and leaves a failure mark, as a job's own timer does.

**Cost.** 8 bytes, and 4 for each field, in each row of panes. An import reads each row's cells once more.

**Test.** `WindowRulesTest.importedPanesMustBeWholeAndOfTheSameMeasureAndSpan` and `damagedPanesThatABackupBringsMakeOneDeadLetterAndStopNoWrite`.
