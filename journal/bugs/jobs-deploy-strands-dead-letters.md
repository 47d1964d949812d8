# A fix that also added a choice stranded the dead letters

Found by a model testing jobs.

**Showed:** `resend` kept all letters, for want of their source.

**Cause:** any change to a stage's input gives it a new retry source, and letters could only go to their own.

**Fix:** the engine finds the stage by name, and converts the record from the old source's fields by the names of fields and choices. A letter stays if a value does not fit, or a field may have been renamed.
Keeping the source's name would not have helped letters that are stranded already.

**Tests:** `DeadLetterTest`.
**Cost:** none.
