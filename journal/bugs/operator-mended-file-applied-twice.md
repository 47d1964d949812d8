# A file with one mended line was applied whole again

Found by a model testing the operator's tools; the manual admitted it.

**Showed:** after `--skip-bad-lines`, one line of 1,000 was mended and the command run again. That gave 1,999 views and no remark.

**Cause:** any other content was a new stream.

**Fix:** a file leaves marks of two runs of its events, of which one edit spares one, and a file with skipped lines leaves its number of lines and first event. A new file that meets a mark is refused, and the message names the ways on. `--apply-whole` is one of them. For files of the fifth release, a shared standard start of 4 KiB or more counts.

Shared bytes were no use for small files, where the header is most of them. A similarity hash takes two days of events with few distinct values for one. The path says nothing after a rotation.

Still applied whole, as the manual says: a file that is edited in both runs, has under eight events, or repeats one event, unless it had skipped lines and kept their number. The marks are of packed events, so a deploy that changes the source's fields between the runs hides them.

**Test:** `IngestCommandTest.anEditedFileIsRefused…` and `aFileWhoseSkippedLinesAreMended…`.

**Cost:** files that rightly share a long run of events with an earlier one need `--apply-whole`. The packed events are read once more.
