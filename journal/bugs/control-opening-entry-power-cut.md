# A power cut could make a regroup forget the old side of a change of seats

Found by reading.

**How it showed.** It was never seen on real processes. A new leader writes its first entry twice during a change of seats, and the first version names only the new side. A regroup from that log would not have waited for the old seat, which may hold committed records.

**Cause.** `StoredLog` believed the last entry.

**Fix.** If a stored log ends with a term's first entry, and a change was under way before it, the log names both sides. A ledger that knows that entry to be committed overrules it, since the old seat may have dropped its log by then.

**Tests.** `NewLeaderTest.aStoredLogThatEndsWithAnOpeningEntryStillNamesTheOldSide` and `RegroupRulesTest.aChangeThatALedgerKnowsToHaveEndedNeedsOnlyItsNewSide`.

**Cost.** After a power cut at that moment, a regroup may wait for one more machine.
