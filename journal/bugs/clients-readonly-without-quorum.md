# `READONLY` gave no rows without a quorum

Found by a model comparing the manual with that of the fifth release, which promised them.

**Showed:** with three of five nodes gone, every Redis read ended as `UNAVAILABLE` after 5 s.

**Cause:** [the fix for pools that went back](history-redis-pool-goes-back.md) had every cut-off owner refuse Redis reads.

**Fix:** after `READONLY`, a port whose own lease has run out takes stale rows from such owners (`ReadOwnOrStale`). The owner still holds a read back for the account's updates that it knows of, and the port's session still never goes back.
A port with a quorum takes no such rows, and neither does a connection without `READONLY`.

A cut-off node cannot tell a dead majority from one that goes on. In the second case these rows lack what that majority has acknowledged, as on the fifth release. No design gives both, so `READONLY` is the caller's choice between them.

**Tests:** `CurrentAnswersTest`, `FormerOwnerTest`. On five processes, with two killed and one paused, old and new connections got their rows.

**Cost:** a read that is under way as the quorum goes can take 5 s.
