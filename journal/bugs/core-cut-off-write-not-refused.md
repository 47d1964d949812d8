# Writes through a cut-off node ended as unknown

Found by a model testing the core.

**Showed:** three seconds after a node was cut off, updates through its HTTP port got 504 after 5 s, and not 503.

**Cause:** the port wrote them into connections that still looked open.

**Fix:** that of [the acknowledged writes](core-cut-off-node-acknowledges.md). A write that was passed on while the lease still ran can still end as unknown.

**Tests:** `CurrentAnswersTest`.

**Cost:** none beyond that.
