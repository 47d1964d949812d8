# Importing a derived table and then its base doubled it

Found by a model testing the commands that read and write files.

**Shows:** a derived sum of 10 was imported, and then the table that it derives from. The sum became 20.

**Cause:** the base table's rows were changes by default, and the imported sum counted them already.

**Fix:** an import into a table that may be derived leaves a mark, as a stream without events (`DerivedImports`). A later import of a table whose changes the job takes is refused until it says `--changes` or `--no-changes`.

**Rejected:** refusing the import into the derived table. That import is right, and the harm comes from the later one. Recording in the catalog where changes lead would ask less often, but paths through timers and event time are easy to miss, and stored catalogs have no such record.

**Test:** `DerivedRowsTest.anImportMakesChangesUnlessItIsToldNotTo`.
