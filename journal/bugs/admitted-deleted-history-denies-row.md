# After its history was deleted, a deleted row seemed never to have existed

Found by a model testing the limits that the manual admitted.

**How it showed.** As of a time when a video was blocked, a read gave 404, unmarked, and the empty history claimed to be complete.

**Cause.** The time of the delete was kept only if the row existed, so that an erasure would leave nothing. A plain delete of a history went the same way.

**Fix.** The update log already says which deletes are an erasure's. Any other delete of a history now leaves its time, under the revised rules.

**Cost.** The key stays for as long as the history is kept, unless it is erased.

**Test.** `HistoryTest.theDeletedHistoryOfADeletedRowRefusesEarlierTimesToo`.
