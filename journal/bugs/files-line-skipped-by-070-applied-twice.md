# Line skipped by 070 applied twice

Found by a model testing the running system. It is open.

**Shows:** A file's last lines were skipped by 0.7.0, or by a run with `--stream` that sent no event. A later run that can read them applies them, even if you have sent them from another file.

**Cause (read):** 0.7.0 did not record the lines that it skipped below the last event.

**Test:** `bugs/files-line-skipped-by-070-applied-twice`, which is expected to fail.
