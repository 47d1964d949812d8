# A later stage's letter was held to the source's rules

Found by a model testing the engine.

**Showed:** it came back at every resend, with "must not be empty".

**Cause:** a resent record was checked as an event from outside, though records between stages never are.

**Fix:** a resent letter names its stage, and only one that failed before the first shuffle must meet `key` fields and lower bounds. Letters that this bug has moved to `(read)` go through too.

**Tests:** `DeadLetterTest`.
**Cost:** none.
