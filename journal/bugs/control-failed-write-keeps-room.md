# A failed write of the control log kept its room on the disk

Found by a model reading the code.

**How it showed.** Only in a test. A quorum recovery that could not store its first snapshot left the unfinished file.

**Cause.** Each try uses a new folder, and only a recovery that succeeds deletes the older ones. So each try kept whatever room an operator had freed.

**Fix.** A write that fails deletes its unfinished file. The folders stay until a recovery succeeds, since later tries must see their promises.

**Test.** `RaftFormatsTest.aFileThatCannotBeStoredTakesNoRoom`.
