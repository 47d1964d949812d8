# A query by an index never ended while its account updated the matching rows

Found by a model testing the clients, and again [in a work queue](history-index-query-never-ends.md).

**Showed:** A service opened and closed 50 to 200 tickets a second, and asked for the open ones. Up to 12 of 12 queries failed after 5 s, and blamed a healthy node. Without the index they took 0.2 s.

**Cause:** The lookup read the keys, then the keys with their rows, and began again if the keys differed. The second read waited for the account's newest updates, so it always showed a later epoch, with other keys.

**Fix:** The rows are read at exactly the epoch of the keys. That epoch already holds the updates that the caller must see, and the answer keeps both reads' stale marks. If the epoch has gone, the lookup tries twice more. Then `where` scans, and `by` is refused.
The read of a history had a like loop, without a pause, for an epoch whose time a node no longer had. It now waits for the next epoch.

**Cost:** `by` can be refused if a node takes over a second, three times in a row.

**Test:** `HistoryAndIndexJobsTest.aLookupEndsWhileItsSessionUpdatesTheRowsThatItFinds`.
