# `erase --keys` said "done", and left the rows

Found by a model testing the commands that read files.

**Shows:** the file was two joined files with byte-order marks, was in UTF-16, or had quotes or spaces around its keys.

**Cause:** each line was a key byte for byte, and keys that matched nothing were not reported.

**Fix:** `TextFile` drops the marks and refuses other encodings. `KeysFile` reads the rows first, names the keys without one, and refuses the file if such a key names a row once its padding is gone. Stripping the padding was rejected, since a key may really have it. The cost: one read for each key and table.

**Test:** `RowCommandsTest.aFileOfKeysIsReadAsItWasMeant…`.
