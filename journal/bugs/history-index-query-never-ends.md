# A work queue's query by an index never ended

Found by a model checking recorded histories.

**Showed:** At 400 updates a second on `tidetable dev`, 8 of 8 queries for some 44 rows got 503 or `UNAVAILABLE` after 5 s.

The cause, the fix, its cost and the test are those of [the same bug, found with tickets](clients-index-lookup-never-ends.md).
