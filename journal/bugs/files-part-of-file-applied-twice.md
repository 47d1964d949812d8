# A part of an ingested file was applied twice

Found by a model testing the running system.

**Shows:** events counted twice if a part of an ingested file came under a new path, or if a file's own lines were appended to it. So did those of an appended file that had grown since, or that 0.7.0 had taken.

**Cause:** a stream remembered one hash of its whole file. Files of 0.7.0 were missing from the list of first events.

**Fix:** a stream also remembers up to 34 *passages* of eight lines: the first, the last, and some at even steps (`Passages`). A run looks for those among its new lines (`PassageSearch`), and refuses a match until `--apply-whole` or `--same-as` decides. Three rules keep unrelated files from being refused:

- A passage counts only if each of its lines stands once in the earlier file, and once among the new lines. So a log that cycles is refused at most once.
- A passage other than the first counts only if the new lines begin inside the earlier file.
- All other passages in that overlap must then match too, so two sorted lists that differ in places usually pass.

The first run by an account that may read also adds the first events of 0.7.0's files to the list.

**Cost:** about 400 bytes for each file's stream, and up to 200 small requests in each run. A source's first run takes one snapshot.

**What has no right answer:** a part that is shorter than a passage, or whose lines repeat anyway, is byte for byte what a sender of new, equal events would write. Any rule that refuses it also refuses that sender's files.

**What is left:** a part from the middle that is under a sixteenth of its file, and a part without the first event of a file that is not among the 100 newest. Finding those needs a hash for every few lines of every file, in the control log that every node holds in memory. That was rejected.

**Test:** `EditedFilesTest.aPartOfAnIngestedFileIsRefused`, `anAppendedFileIsKnownAlthoughItHasGrownSince`, `aFileThatRepeatsItsOwnLinesIsRefusedOnlyTheFirstTime`, `listsThatSharePassagesAndCyclesNeedNoFlag`, and `ReleasedFilesTest`.
