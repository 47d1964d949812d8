# Another user's half-written row was applied

Found by a model testing the limits that the manual admits.

**Shows:** one user's writer had paused after `12` of `1234`. Another user's `ingest` applied 12, and exited with 0.

**Cause:** [the earlier fix](files-half-written-row-applied.md) looks for processes that hold the file open. It took a process that it may not inspect for one that does not write.

**Fix:** `Writers.mayBeHidden` says whether that search can be trusted. It cannot if the user is not root, and the file is another user's or everyone may write it. Nor can it on a network disk. A last row without its end is then refused, until `--finished` or `--growing` decides, as for a pipe.

**Rejected:** doubting whenever some process cannot be inspected, which is always so for any user but root. Holding the row back without a refusal would lose the last row of each finished file.

**Cost:** another user's finished CSV file without a last line end needs `--finished`.

**Limit:** a writer in another container, a member of the file's group who writes one's own file, and a writer that closes the file within a row are still not seen. Systems without `/proc` go by the two quiet seconds alone.

**Test:** `WritersTest` has the rule. The script of this name runs the command as two users.
