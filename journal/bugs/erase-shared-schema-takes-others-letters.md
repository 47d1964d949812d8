# Erasing viewer 42 deleted the dead letters of video 42

Found by a model testing the operator's tools.

**Showed:** one schema with a field `id` was the input of a stage on `viewers` and of one on `videos`. `erase viewers 42` deleted and purged twenty letters of the stage on `videos`.

**Cause:** `KeyFields` collected the meaning of a field by schema, and not by the records that flow.

**Fix:** it follows each flow. A field counts for a stage only if it does in every flow into that stage. A stage's own key names only the tables of stages that get every record that it gets, so branches behind filters are told apart too.
In JSON that could not be decoded, a letter is a row's only if every member of that name has the key, so a nested object or an array of events no longer decides. A letter in doubt stays, and is named.

**Tests:** `KeyFieldsTest`, `LetterOwnersTest`. **Cost:** none.
