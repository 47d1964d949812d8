# A watch reported changes that did not happen

Found by a model checking recorded histories.

**Showed:** `banned` stayed false, and its watch reported 8 changes.

**Cause:** A single read leaves out the defaults at a row's end, and a list of reads does not. The watch hashed the bytes.

**Fix:** The digest leaves out the zero bytes at the end. Missing bytes read as zeros, so two rows with the same digest have the same values.

**Test:** `RowWatchTest.defaultsThatAreLeftOutAtARowsEndAreNoChange`.
