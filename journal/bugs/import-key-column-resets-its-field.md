# The key's column was taken from its own field

Found by a model testing the operator's tools.

**Shows:** `import accounts sheet.csv --key "User ID"` set the field `user_id` to 0, although the file had that column.

**Cause:** `EventFile` compared the option with the fields' names exactly, while CSV headers match loosely. So the column went to the key alone. `--column` could take a field's column in the same way.

**Fix:** once the header is known, a field without a column is compared loosely with the columns that options have taken. It is filled from the key's column, and a clash with `--column` is refused.

**Rejected:** comparing loosely before the file is read. JSON names match exactly, and a CSV file may have both `ID` and `id`.

**Cost:** none.

**Test:** `IngestCommandTest.aColumnThatAnOptionNamesLooselyIsNotTakenFromItsOwnField`.
