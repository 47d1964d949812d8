# A stopping node showed Redis clients an epoch too early

Found by a model that recorded histories under faults.

**Showed:** About once in 30 stops by SIGTERM, a waiting Redis read got an epoch that was not yet revealed. The same account's next reads at other nodes got the epoch before, unmarked.

**Cause:** A closed client cannot ask when an epoch is revealed. `EpochSpread` then took every epoch for revealed, so that nobody would wait for ever. The client of a removed job did the same.

**Fix:** A closed client fails those who wait, so their reads get `UNAVAILABLE`. A conditional update waits for the reveal too. It has been logged by then, so it gets `UNKNOWN` and no refusal.

Closing the connections before the clients would have hidden this one path, and left the rule wrong for every other caller.

The only other way to an epoch without a node's word is the wait of two intervals, or of a read lease if that is longer. It is safe, because every earlier epoch is marked stale by then.

**Cost:** None.

**Test:** `EpochSpreadTest.aClosedClientRevealsNothing` and `aVerdictWhoseEpochIsNeverRevealedIsAnUnknownOutcomeAndNoRefusal`.
