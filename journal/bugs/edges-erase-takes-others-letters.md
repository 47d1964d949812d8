# Erasing viewer 42 deleted other viewers' dead letters

Found by a model testing the limits.

**Showed:** a comment on video 42, and one that said 10:42, were erased with the viewer's own.

**Cause:** any letter with the key as a whole word in any field was taken for that person's.

**Fix:** the cluster says which fields hold the keys of which table, from the job's wiring. Only a letter with the key in such a field is deleted. Others that mention it stay, and are named in `kept_in` and `kept_letters`.

**Tests:** `LetterOwnersTest`, `KeyFieldsTest`, `EraseCommandTest`. The last expected another user's letter to go with the key; it now erases that letter by name.
**Cost:** a letter whose key a function works out, from a number or another field, is named and not deleted. The controller loads the job once for each erasure.
