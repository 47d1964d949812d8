# An erasure overlooked an id that a dead letter held as a number

Found by a model testing the operator's tools.

**Showed:** `kept_in` was empty, and a later resend made the row again.

**Cause:** only strings and bytes were searched.

**Fix:** integers count as mentions, so the letter is named. It is not deleted, since the same number may be anyone's amount.

**Tests:** `KeyMentionsTest`.
**Cost:** erasing a small number names many letters.
