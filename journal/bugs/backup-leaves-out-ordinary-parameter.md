# A backup left out an ordinary parameter

Found by a model testing backups.

**Shows:** `max_passes=3` was taken for a secret, so `restore` asked for a value that no backup held.

**Cause:** `SecretParameters` matched parts of words, and ignored the value. That was harmless while it only hid values in `job show`.

**Fix:** short markers such as `key` count only at the end of a word, and a flag, a small number or a count is no secret. The manual states the whole rule. No name can prove that a value is harmless, so `backup --with-param NAME` stores one that the rule still takes for a secret.

A second fault showed while the restore of a named job got its test. `restore --job red --config FILE` gave `red` the value that the file has for `main`. A name without a job in a file is now always `main`'s.

**Rejected:** storing all but the parameters that a job declares as secret. Existing jars declare none, so their secrets would be stored in clear.

**Tests:** `JobSummaryTest`, `BackupCommandTest` and `SeveralJobsTest.aRemovedJobComesBackFromABackup…`.
