# A CSV file of labels lifted bans

Found by a model testing the limits that the manual admits.

**Shows:** `import viewers labels.csv --key id`, with the columns `id,label`, reset each viewer's ban and counts, and exited with 0.

**Cause:** a missing column was only a remark, as suits events. But an imported row replaces the stored one.

**Fix:** if a file with `--key` lacks a field, `StoredValues` reads the stored rows of its keys before anything is sent. The import is refused if one has a value in such a field, unless `--missing` names the field.

**Rejected:** refusing every file that lacks a column, since a first load of a few columns loses nothing. Merging the columns into the stored rows would change what `import` means.

**Cost:** one read for each 1,000 lines of such a file. An account without the read right needs `--missing`.

**Limit:** a value that is written between the check and the import is replaced. So is one whose field is empty or absent in some lines only, or absent from lines in the form of an export.

**Test:** `IngestCommandTest.anImportThatLacksAFieldIsRefusedIfAStoredRowHasAValueThere`.
