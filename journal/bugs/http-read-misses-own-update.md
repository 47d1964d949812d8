# An HTTP read without the token missed the caller's own update

Found by a model that looked for wrong results which the known issues omit.

**Showed:** A ban was acknowledged, and the next read gave the old value with `"stale": false`. The manual asked for the session token, which `curl` and most programs do not pass on.

**Cause:** A request without a token was a new client. Only a read on the update's own connection waited.

**Fix:** If a read has no token and its account may update, the row's owner holds the read back until that account's updates of the row have committed, as for Redis clients. An ordered query waits for the table's updates.
A node that is cut off still answers, marked stale, and so does its standby. The standby used to refuse such a read, since no port had sent it one.

We first gave requests with a token the same rule. But then every reader of a busy row waits an epoch if it shares the moderators' account, as all callers do on a cluster without credentials. A token already names the caller's updates, so those requests are as they were.

**Cost:** Callers without a token that share an account wait for one another's updates of a row. They read a hot row at its owner, since only the owner knows of pending updates. A read-only account pays nothing.

**Test:** `OwnUpdatesTest`, `OwnReadsTest.withoutAQuorum…` and `FormerStandbyTest`.
