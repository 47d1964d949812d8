# The first query after a right was granted got 403

Found by a model testing the clients.

**Showed:** Every node that the account had used refused it once.

**Cause:** The query fetched a new map, but tried again only if the catalog's version had changed.

**Fix:** It also tries again if the withheld tables have changed.

**Elsewhere:** `client.table`, `client.source` and `client.producer` judged by the old map too, and now fetch a new one first.

**Cost:** None.

**Test:** `ClientsAcrossJobsTest.theFirstQueryAfterARightWasGrantedIsAnswered`.
