# A file with one mended line was applied whole again

Found by a model testing the operator's tools; the manual admitted it.

**Showed:** after `--skip-bad-lines`, one line of 1,000 was mended and the command run again. That gave 1,999 views and no remark.

**Cause:** any other content was a new stream.

**Fix:** a file leaves marks of two runs of its lines, of which one edit spares one, and a file with skipped lines leaves a hash of its other lines. A new file that meets a mark is refused, and the message names the ways on. `--apply-whole` is one of them. For files of the fifth release, a shared standard start of 4 KiB or more counts.

Shared bytes were no use for small files, where the header is most of them. A similarity hash takes two days of events with few distinct values for one. The path says nothing after a rotation.

Still applied whole, as the manual says: a file that is edited in both runs, has under eight events, or has only a few lines that repeat, unless it had skipped lines and kept their number.
No rule can find every edit: a file of which every line was changed is a new file by all that can be seen, and each mark that is shorter [refuses good files](files-unrelated-file-refused-as-edited.md).
Marks of single lines, chosen by their hashes, would find more edits, and would also refuse every daily list that names the same people.

**Test:** `IngestCommandTest.anEditedFileIsRefused…` and `aFileWhoseSkippedLinesAreMended…`. `EditedFilesTest.expectedToFail…` shows what is left.

**Cost:** files that rightly share a long run of events with an earlier one need `--apply-whole`.
