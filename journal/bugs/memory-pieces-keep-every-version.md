# A run of pieces kept every version of its rows

**Found by** a model attacking [stored batches](memory-split-post-409-half-applied.md).

**How it showed.** One post of 3 kB wrote the same 80 MB of rows again and again. All five nodes grew by 30 MB a piece, to 1,377 MiB under a limit of 1,024.

**Cause.** Versions were kept from the oldest readable epoch on, and that stands still during a run.

**Fix.** The one readable epoch is pinned, as a scan's is, and the partial epochs' versions are freed.

**Test.** `VersionsInPiecesTest`.

**Cost.** Each piece does the work of keeping a pinned epoch.

**Still open.** A stored batch is finished whatever memory and disk it takes: its new rows, and its lineage, since a partition that the run has changed gets no checkpoint until the end.
One whose rows outgrow the machines ends the nodes again after each restart, until they have more memory or a deploy makes less of the remaining events.
Waiting at the limit would leave every read stale and every delete unapplied, and the batch can no longer be taken back. Making dead letters of its rest, at the limit of the whole process, is the fix to try.
`VersionsInPiecesTest.expectedToFailPiecesStopFarPastTheMemoryLimit` shows it.
