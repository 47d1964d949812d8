# A line that 0.7.0 had skipped was applied twice

Found by a model testing the running system.

**Shows:** 0.7.0 skipped a file's last lines, and the user sent them from another file. A later run that could read them applied them again.

**Cause:** 0.7.0 did not record the lines that it skipped below the last event.

**Fix:** it did record how many bytes it had read. An event in those bytes, below the last one that was sent, was either skipped or belongs to a run that was cut short. A run stops only at the end of a batch. So `ingest` goes on if a batch ends at that last event, and otherwise refuses until the user takes the lines out or gives `--assume-same`.

**Cost:** an interrupted run of 0.7.0 on a file that had grown cut its batches elsewhere, and needs `--assume-same` once.

**What has no right answer:** if a file of 0.7.0 is edited and then given `--same-as`, the old count of bytes no longer marks a line. All that follows the last event is then sent, as that flag says.

**Test:** `SkippedLinesTest`. The script of this name ran 0.7.0's own command.
