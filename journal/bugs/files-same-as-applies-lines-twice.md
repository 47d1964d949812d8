# `--same-as` applied events twice if lines had been put in

Found by a model testing the commands that read files.

**Shows:** the last event was corrected, and two lines were put in above it. Two old events counted twice. So did events between two equal pairs of lines, once the second pair was edited.

**Cause:** the place was guessed from the line number, or from a line that merely equalled the last event.

**Fix:** as for [the skipped events](files-same-as-skips-new-lines.md).

**Test:** `EditedFilesTest.sameAsDoesNotGoByLineNumberOnceLinesHaveShifted` and `amongRepeatedLinesSameAsNeedsAllOfThemUnchanged`.
