# A run of pieces kept every version of its rows

**Found by** a model attacking [stored batches](memory-split-post-409-half-applied.md).

**How it showed.** One post of 3 kB wrote the same 80 MB of rows again and again. All five nodes grew by 30 MB a piece, to 1,377 MiB under a limit of 1,024.

**Cause.** Versions were kept from the oldest readable epoch on, and that stands still during a run.

**Fix.** The one readable epoch is pinned, as a scan's is, and the partial epochs' versions are freed.

**Test.** `VersionsInPiecesTest`.

**Cost.** Each piece does the work of keeping a pinned epoch.

A batch whose new rows outgrow the machines [waits for room](memory-pieces-outgrow-the-machines.md).
