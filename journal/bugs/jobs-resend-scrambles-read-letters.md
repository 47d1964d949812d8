# A resend scrambled one key's events

Found by a model testing jobs.

**Showed:** 428 of 500 rows ended at another event than their last.

**Cause:** letters from before the first shuffle are dealt out over partitions, and were sent in the order of their keys.

**Fix:** they are sent by the stream and offset in their cause, which letters of earlier releases have too. All stages' letters go in one order of epochs.
Within one epoch, nothing orders a fold's letter against a map's: that would take an offset in every shuffled record.

**Tests:** `LetterPlaceTest`.
**Cost:** none.
