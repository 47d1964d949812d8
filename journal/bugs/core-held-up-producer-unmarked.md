# Unmarked reads lacked the events of a producer that was held up while its node was lost

Found by a model testing the core.

**Showed:** a Java producer's node was paused, and then the producer itself for 4.5 s. Unmarked reads lacked events that it had been given 5 s before. None of them had been acknowledged, and all were applied afterwards.

**Cause:** only a producer's own node knew of it. When that was lost, `Freshness` gave producers two intervals to turn up elsewhere, and did not know whom to wait for.

**Fix:** each heartbeat carries the sum of the hashes of the node's producers. After a loss, no epoch counts as fresh until the sum over all members is what it was before, or five seconds have passed, as for any silent producer (`MissingProducers`).
Each lease carries that total, so a new controller knows it when the lost node was the controller.

**Test:** `LostProducersTest`.

**Cost:** 16 bytes a heartbeat, and 8 a lease. If a lost node had producers, and any producer starts or ends during the failover, reads are stale for five seconds from the loss, and not for about two.

**Limits:** a producer that first reached a node after its last heartbeat is not known. Neither are those of the time before a restart of all.
