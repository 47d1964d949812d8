# The dead letters of a stage named `held` or `timer` could not be resent

Found by a model testing the clients.

**Showed:** a deploy changed the stage's input, records failed, and another deploy changed it again. `resend` kept the letters. A stage named `timer` also made its job seem to have timers. One named `output` got its letters.

**Cause:** `retry:held:2`, that stage's second retry source, was read as the source of a stage `2` in event time.

**Fix:** no stage's name starts with a digit, so a number after such a prefix is never taken for one. No stored name changes.

**Test:** `PrefixNamesTest`. **Cost:** none.
