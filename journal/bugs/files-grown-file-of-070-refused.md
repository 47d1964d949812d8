# A grown file of 0.7.0 was refused

Found by a model testing the fixes of 0.8.0.

**How it showed.** 0.7.0 ingested a UTF-16 file with a character that holds the byte 0x0A, or held back a last line under `--stream`. The file then grew. `ingest` refused it, as if [lines had been skipped](files-line-skipped-by-070-applied-twice.md).

**Cause.** To learn which lines 0.7.0 had read, `Fingerprint` counted the bytes 0x0A. That count knew neither encodings nor lines that are held back.

**Fix.** Nothing counts lines beside the readers. `SkippedLines` has the usual reader read just the bytes that 0.7.0 read (`Extent`), and hold back an unfinished row if the stream is named.

**Elsewhere.** The count was too low for CSV whose lines end in a carriage return alone, so skipped lines went unnoticed there. It was too high for a held-back cell that spans lines.

**Cost.** 0.7.0 stored the same state for an unended CSV row that it held back, and for one that it skipped under `--stream --finished --skip-bad-lines`. The row now counts as held back, and is sent, as 0.7.0 would have sent it. [That case is open](files-skipped-last-lines-applied-twice.md).

**Test.** Three cases of `SkippedLinesTest`, which failed before the fix. A script that ran 0.7.0's own command failed before the fix, and passed after it.
