# A grown file of 0.7.0 is refused

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** 0.7.0 ingested a UTF-16 file with a character that holds the byte 0x0A, or held back a last line under `--stream`. The file has grown since. `ingest` refuses it, as if lines had been skipped.

**Cause.** `Fingerprint` counts each byte 0x0A as a line, and `Survey` counts a held-back line as read. The check for lines that 0.7.0 skipped then finds some.

**Test.** `bugs/files-grown-file-of-070-refused`, which is expected to fail.
