# `--same-as` skipped new events if lines had been taken out

Found by a model testing the commands that read files.

**Shows:** a log lost some lines, the last among them, and got new ones. `--same-as` exited with 0, and left new events out.

**Cause:** a shorter file was taken for an older copy without a comparison, and a longer one went on by line number.

**Fix:** a stream now keeps a hash of all records up to its last event, and how many of them equal that event. `--same-as` goes on after just those records, or after the one line that has a last event which was unique. All else is refused. Going by line number whenever the line above matches was considered: but a removed last line followed by a new one looks just the same, so that takes `--assume-same`. The cost: an edited last event needs that flag, and an older copy is refused.

**Test:** `EditedFilesTest.sameAsDoesNotGoByLineNumberOnceLinesHaveShifted`, `anEditedLastEventLooksLike…` and `FileHistoriesTest`.
