# An import of what `query --fields` wrote resets the other fields

Found by a model testing the operator's tools.

**Shows:** the import succeeded, and said nothing.

**Cause:** each line replaces its row, and nothing told such a line from an export that predates a field.

**Fix:** `query` marks those lines with `"partial": true`, and `import` refuses them. An import of extracted rows gives each a new lifetime, which is what bringing a table back needs, and now says so.

**Cost:** one more member in those lines.

**Test:** `PartialRowsTest`.
