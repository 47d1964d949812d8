# A resend that was cut short was applied twice after a restore and a rollback

Found by a model testing the operator's tools.

**Showed:** 60,000 events counted 120,000.

**Cause:** only a stream's position said which letters had been sent, and a backup left out the streams of retry sources that were not live.

**Fix:** no letter is left once it has been applied: see [operator-resend-skips-letters](operator-resend-skips-letters.md). A backup also keeps those streams, under their exact names.

**Tests:** `DeadLetterTest`.
**Cost:** none.
