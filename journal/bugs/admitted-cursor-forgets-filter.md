# A listing's later pages had rows that did not match

The manual admitted it, and a model that tested the admitted gaps showed it.

**Showed:** A listing of 500 banned viewers was continued with its cursor alone. It gave 4,119 rows, each page with 200.

**Cause:** Each call took its filter from its own parameters, and the cursor said nothing of it.

**Fix:** A cursor has 53 bits, all in use, so it cannot carry the filter. A checksum of the tests and the key prefix is now mixed into the epoch's bits, [as the table is](clients-cursor-of-other-job.md). With another filter the cursor names an epoch that no node keeps, and is refused.
That is in `Lister`, so it holds for HTTP, `TT.QUERY`, `SCAN` and Java. It starts once the upgrade is finalized, since until then the next page may come from a port of 0.9.0.

**Cost:** A caller can no longer work out a threshold anew for each page. A wrong filter still passes if the epoch that it names happens to be kept, which is a chance of a few in 16,000.

**Test:** `CursorTest.aCursorFitsNoOtherFilter`.
