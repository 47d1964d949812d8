# A listing called a stale epoch fresh

Found by a model testing the clients.

**Showed:** During a batch of 9 s, listings said `"stale": false`, while reads at the same epoch were marked.

**Cause:** The owners' replies for pages had no mark.

**Fix:** `Reply.Parts` has the mark from format 7 on. A page is stale unless an owner found its epoch fresh. `SCAN` refuses a stale first page, and the `query` command remarks on one. Clients of 0.7.0 are not sent the field, and so still show no mark.

A read of several rows takes the epoch before an owner's newest as fresh, because another owner has just judged it. No owner has judged a listing's epoch, so `Reads.staleByItself` remembers until when that epoch was fresh.

**Elsewhere:** Java, HTTP, `TT.QUERY`, the dashboard and later pages get the mark from `Lister`. Pages need no catalog version, since each page first fetches a map that is no older than its epoch.

**Cost:** A `SCAN` cannot begin while epochs are late, except after `READONLY`.

**Test:** `StalePagesTest` and `QueryEpochsTest`.
