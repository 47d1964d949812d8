# Unmarked reads lack the events of a producer that is held up while its node is lost (open)

Found by a model testing the core.

**Shows:** a Java producer's node was paused, and then the producer itself for 4.5 s. Unmarked reads lacked events that it had been given 5 s before. None of them had been acknowledged, and all were applied afterwards.

**Cause:** by reading, only a producer's own node knows of it. When that is passed over, `Freshness` gives producers two intervals to turn up elsewhere, and does not know how many to wait for.

**Fix:** not attempted.

**Test:** [bugs/core-held-up-producer-unmarked](../../bugs/core-held-up-producer-unmarked/run), which is expected to fail.
