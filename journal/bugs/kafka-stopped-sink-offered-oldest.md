# A sink that a restore had taken over was offered `oldest`

Found by a model testing restores.

**How it showed.** The first cluster's sink said that the brokers had no cursor of it, and offered `oldest`. That start would have written all of the output's records again.

**Cause.** A cursor that was handed over counted as no cursor. Only a predecessor's cursor could call for `+repeat`.

**Fix.** The sink says that it was taken over, and refuses every start without `+repeat`. That holds for `now` too, since the other sink may be ahead on the same input.

**Test.** `RestoredSinkTest.eachRestoredSinkStopsTheOneBeforeItAndMustAcceptWhatTheFirstGaveUp`.
