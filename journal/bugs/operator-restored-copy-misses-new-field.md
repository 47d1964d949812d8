# A field that was added to a restored copy kept its default

Found by a model testing the operator's tools.

**How it showed.** The copy showed 0 of 100 bans, unmarked.

**Cause.** A restored job counts its versions anew, so a changed feed could get the number that it had in the backup.

**Fix.** A changed feed's number is above that of every earlier feed.

**Cost.** None.

**Test.** `FeedNumbersTest`.
