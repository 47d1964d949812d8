# `erase` overlooked a key in a dead letter's cause

Found by a model testing the operator's tools.

**Showed:** a fold threw "already claimed by alice" on someone else's record. Erasing `alice` named no letter, and the key stayed on three disks.

**Cause:** `KeyMentions` searched only the record.

**Fix:** it searches the cause too, less the line number at its end. Such a letter is named, like any other that mentions a key.

**Test:** `KeyMentionsTest`. **Cost:** none.
