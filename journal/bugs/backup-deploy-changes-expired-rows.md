# A deploy during a backup changed which expired rows it had

Found by a model reading the code.

**Showed:** a snapshot had expired rows that were still to be reported. After a deploy that dropped `changes()`, the same snapshot had none, so a restore would not report them.

**Cause:** each page of a scan asked the current catalog whether its table was watched.

**Fix:** a scan keeps the catalog of its pin. `backup` already gives up if a deploy comes while it takes that.

**Test:** `DeployDuringBackupTest`. **Cost:** none.
