# A backup held secret parameters in clear

Found by a model testing the commands that read and write files.

**Shows:** `backup.json` had a Kafka password that `job show` hides.

**Cause:** the manifest copied all parameters.

**Fix:** it lists only the names of those that `job show` hides (`SecretParameters`), and `restore` asks for their values before it changes anything. The format is now 8, so that an earlier release does not start the job without them. `--with-secrets` stores them. [A later fix](backup-leaves-out-ordinary-parameter.md) narrowed the rule.

**Rejected:** encrypting them with the cluster's secret, which may be lost with the cluster. Taking the values of the job that the new cluster happens to run, which is a guess.

**Test:** `BackupCommandTest.aBackupIsRestoredIntoAClusterOfAnotherSize…`, which searches every file of the backup.
