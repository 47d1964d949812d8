# A sorted copy of a file counted twice

Found by a model testing the limits that the manual admits.

**Shows:** 5,000 events were ingested, and then the same lines sorted, under another path. They counted as 10,000.

**Cause:** every guard looked for lines in their old order.

**Fix:** a stream remembers the sum of its lines' hashes. New lines with the same count and sum are refused until `--apply-whole` decides. The copy holds the old file's first event somewhere, which is how that file is found, however old it is. Each hash is mixed before it is added, because it is nearly linear in a line's last character.

**Cost:** 8 bytes in the stream's state, in format 9, once the upgrade is finalized. A rightful batch with just the lines of an earlier one needs the flag.

**Limit:** a reordered copy that also lacks or adds a line passes. So does one of a file that 0.9.0 took.

**Test:** `EditedFilesTest.aFewRepeatedLinesAreNewInputAndAReorderedCopyIsRefused`.

**A fault of the fix.** The refusal also advised `--same-as`, which applied 299 of a reversed copy's 300 events again. An independent check found that, and the advice is gone.
