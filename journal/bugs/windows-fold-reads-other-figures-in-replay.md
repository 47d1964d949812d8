# A fold read other figures of a window in a replay

Found by a model trying the product as a new user.

**How it showed.** A fold in event time banned an account at three reports in the last hour. Live it banned a bot. From `ingest` of the same events it did not.

**Cause.** A window's field holds the figure for the window's clock, and the fold took it for that of its record's time. A look-up of the table was refused for this reason, but folds and event timers were not.

**Fix.** The right figure cannot be had: a window merges a step's events in any order, so it cannot tell which of them came before the record. `WindowReads` therefore fails any such read, and the record becomes a dead letter that says what to do. A deploy refuses the job beforehand if the fold is a lambda that uses the field. `allowingLaterWrites()` accepts the difference, as it does for a look-up. A rule on the table's `changes()` now [sees every step](windows-backfill-skips-past-figures.md), and is the way to write this job.

Refusing every fold in event time beside a window would have been simpler. It was rejected because it breaks jobs that never read the field.

**Cost.** One test of a field for null in each read of a row's integer.

**Running jobs.** At first the rule held for every stage once the upgrade was finalized. An independent check showed that a working job of 0.9.0 then made a dead letter of each record, with no warning and no way back. So the catalog lists the guarded stages, and a stage that has run unguarded beside a window stays so. Such a stage keeps the fault until its author moves the rule.

**Elsewhere.** The refusal of a look-up now names the window, and no longer advises what the job does already.

**Test.** `WindowRulesTest.aFoldOrTimerInEventTimeMayNotReadAWindowsFieldUnlessItAllowsLaterWrites` and `suchAReadFailsItsRecordIfTheDeployCouldNotTell`.
