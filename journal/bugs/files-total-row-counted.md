# A CSV row of totals counted as an event

Found by a model testing the commands that read and write files.

**Shows:** a spreadsheet's last row, labelled `Total`, doubled each sum. `ingest` warned, and exited with 0.

**Cause:** the label may also be a real key, so the row was kept.

**Fix:** the file is refused until the row is gone or `--totals-are-events` is given. The row is no bad line, because `--skip-bad-lines` would then drop the events of a real key `sum`. Only new lines are judged, so a file that was taken with such a row still grows.

**Test:** `EventFileTest.aRowOfTotalsIsNeitherCountedNorSkipped…`.
