# A restore said that rows had expired, and served them for a new lifetime

Found by a model attacking the fixes to backup and restore.

**Showed:** a table had a lifetime and an earlier timer. A backup was restored after its 20 rows had expired. `restore` said so, and all 20 were then live.

**Cause:** [an unfired timer keeps its row](edges-timer-lost-in-outage.md), and the firing gave it a lifetime from the present epoch, however old the timer was.

**Fix:** the catalog has the batch times of the backup and of the restore's end. If a row's deadline fell between them, its timer fires, and the lifetime counts from the timer's time, as in the first cluster.
A row whose fold sets a timer again gets the usual lifetime if it would lose that timer otherwise, since it would have lived on there too.

**Test:** `UnfiredTimersTest.aRestoredRowFiresItsTimerAndExpiresWhenItWouldHave`. **Cost:** such a row can be read until its timer has fired.
