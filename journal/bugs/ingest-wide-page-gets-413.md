# A page of rows with unwritten vectors gets 413 (open)

Found by a model testing the clients.

**Shows:** with a vector of 3,072 floats that was never written, an HTTP listing or output page of 1,000 rows gets 413. A limit of 600 works.

**Cause:** `Lister` ends a page by packed bytes, where such a vector is one byte. `HeldRows.sizeOf` counts it in full. No fix has been tried.

**Test:** `bugs/ingest-wide-page-gets-413`.
