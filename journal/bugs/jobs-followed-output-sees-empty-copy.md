# A followed output was looked up in a copy that had not loaded

Found by a model testing jobs and feeds.

**How it showed.** All 1,000 look-ups missed bans that were older than the follower.

**Cause.** The closed gate let every feed's stream through.

**Fix.** `FeedGate` gives the feeds turns. A copy whose changes the job does not take always passes. Other feeds finish one at a time, copies first, each after the copies that its changes look up. An empty batch of a feed waits for its turn too, since it closes the gate. One turn for every copy was rejected: small copies would outlast their retention behind large ones.

**Cost.** A followed output waits during a load, and stops openly if that outlasts its retention.

**Elsewhere.** Reloads, large epochs, other copies' changes and a restore's unfed records go through the same turns. Feeds still pass a pause, which the restore of a paused follower needs. If such a follower's copy is partial, `restore` says to resume the job and run it again.

**Test.** `FeedGateTest`.
