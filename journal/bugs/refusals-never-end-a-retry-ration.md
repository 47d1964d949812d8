# Final refusals never ended a client's ration of tries

Found by a model testing `job pause --updates`. The fault is in 0.9.0 too.

**Shows:** one update gets 503 `busy` during a pause. After the resume, callers retry keys that get a final refusal. The healthy port let about one request a second through, and answered the others with 503 "no node has answered lately". In 10 s, 24 got 422 and 24 got 503, against 17,289 and none without the busy update. Nothing was lost.

**Cause:** a retry opens an outage in `RetryBudget`, and `Call` ended it only at a reply that was no refusal.

**Fix:** every refusal that judges the request itself ends the outage too. `BUSY`, `UNAVAILABLE` and `NOT_OWNER` do not.

**Test:** `UpdateTest.aFinalRefusalEndsTheRationOfTries`.
