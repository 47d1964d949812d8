# A query ignored its session's timeout

Found by a model testing the clients.

**Showed:** With a timeout of 500 ms, a query was refused after 10 s, and an ordered one after 20 s.

**Cause:** Each step took the client's whole timeout anew.

**Fix:** `QueryCalls` gives all steps of a page one deadline. Snapshots keep a timeout for each call.

**Elsewhere:** the queries of the HTTP and Redis ports now end after their 5 s. `SCAN` and `client.list` go through a session too.

**Cost:** A query that needs longer than its timeout, on a huge table or behind a backlog, is now refused.

**Test:** `QueryDeadlineTest`.
