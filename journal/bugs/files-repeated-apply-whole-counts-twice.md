# A repeated `--apply-whole` counted a file twice

Found by a model testing the running system.

**Cause:** `--same-as` on a copy had moved the stream away from the path.

**Fix:** an unchanged file at the old path still goes on with its stream (`EditedFilesTest`).
