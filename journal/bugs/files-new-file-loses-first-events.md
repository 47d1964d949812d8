# A new file lost its first events to a long-replaced file of its name

Found by a model testing the commands that read files.

**Shows:** three batches came under one name, and the third began with the bytes of the first. Its first events were skipped as committed, even with `--apply-whole`.

**Cause:** `FileStreams.find` went on with any stream that had ever had the path.

**Fix:** only the newest stream of a path goes on by itself, and only while it has not moved to another path. A stream that is used again becomes the newest. Any other match is a refusal, which the flags decide. The cost: two machines that ingest different files of one path in turn now need `--stream`. A new file that begins with all the bytes of the file just before it cannot be told from that file grown. That stays a known issue.

**Test:** `EditedFilesTest.onlyTheLastFileAtAPathGoesOnByItself` and `aFileThatHasMovedAwayLeavesItsPathToNewFiles`.
