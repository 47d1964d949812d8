# Joined CSV files were misread in silence

Found by a model trying other projects' bug reports.

**Showed:** a second header in capitals became an event, one in another order swapped the columns after it, and a byte-order mark became part of a key.

**Cause:** the first header was matched by field, and later ones as exact text. The mark was taken off only for that comparison.

**Fix:** one rule names fields for all headers. A row is a header if most of its cells name fields, or it has the first one's names. It is left out if its columns are the same, and otherwise stops the file, also under `--skip-bad-lines`. With one column it may be a value, and is a bad line. A mark at the start of a row is dropped before the row is parsed.

**Test:** `EventFileTest.joinedFilesWith…`.

**Cost:** every cell is looked up among the names. A real row whose cells are mostly names of fields must be sent as JSON.
