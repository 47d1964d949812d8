# A page of rows with unwritten vectors got 413

Found by a model testing the clients.

**Showed:** with a vector of 3,072 floats that was never written, an HTTP listing or output page of 1,000 rows got 413. A limit of 600 worked.

**Cause:** `Lister` ended a page by packed bytes, where such a vector is one byte, and the port counted it in full. An output's page had no limit in bytes as a whole.

**Fix:** both count by `Row.sizeBytes`. The port reads an output's page again with a lower limit if it is over 6 MiB. Other readers of outputs are unchanged, since they have no limit on a reply.

**Test:** `WidePagesTest`. The first case, on five processes, now gets both pages.

**Cost:** such pages are shorter, and such a page of an output is fetched twice or more.
