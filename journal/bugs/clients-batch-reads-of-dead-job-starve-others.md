# Reads of a dead job made a node refuse other jobs' reads

Found by a model testing the clients.

**Showed:** While 100 clients sent `POST /v1/read` for a dead job, nearly all reads of `main` at that node got 503.

**Cause:** The tables of such a read are in its body, so it counted against the share of `main`. The rest of a large read's weight counted against no share.

**Fix:** The port reads the body as far as the first table to choose the share, and the whole weight counts there.

**Elsewhere:** reads of a named job's output counted as those of `main` too, and no longer do.

**Cost:** With named jobs, the start of each such body is parsed twice.

**Test:** `StalledJobTest`.
