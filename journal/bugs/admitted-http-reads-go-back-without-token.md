# An HTTP caller without a token saw the epoch go back

The manual admitted it, and a model that tested the admitted gaps showed it.

**Showed:** One connection to a healthy node read 16 counters in turn. The epoch and the count fell 210 times in 241 commits.

**Cause:** Each request was a new session, and the rows' owners hear of a commit at different moments.

**Fix and cost:** Such callers are [served as a Redis pool is](../callers-without-a-token.md), on every route and across nodes.

**Test:** `EveryRouteTest`, and `EpochSpreadTest.aPoolsReadEndsOnlyOnceItsEpochIsRevealed`.
