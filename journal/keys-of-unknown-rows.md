# Idempotency keys whose row is unknown

## The problem

A restore into another partition count copies a key of an unknown row into each partition that may have the row. An erasure looked only in the row's own partition, and said "gone".
`EraseAfterRestoreTest` finds the hash in the other partitions. There were two causes.

1. A restore forgot the rows that its backup did know, so the next backup had unknown rows again. The carrier now has each key's tag. Only keys that 0.6.0 saved can still be unknown.
2. Nothing told an erasure where the copies were.

## Options for the second cause

| option | verdict |
| --- | --- |
| Drop unknown keys at the restore. | Not built. A retry across the restore would apply twice. |
| Erase the unknown keys of all partitions. | Not built. It is the simplest, but one erasure would take the fingerprints of all keys of 0.6.0, also in a cluster that was never restored. |
| Keep the old partition count in the catalog. | Not built. A second restore needs a list of counts, and the neighbourhood widens with each. |
| **The copy's tag has the range of its row's hash.** | Built. The erasure asks each partition for the range that it holds, and clears those whose range has an erased row. A later restore spreads the key no further. |

A hash that tells a used key from a new one also confirms a guess. So the keys that 0.6.0 saved for other rows of the same old partition lose their fingerprints too. They keep their answers for `key-lifetime`, which is all that 0.6.0 promised.

## What was easy to miss

An erased copy keeps its range. Otherwise a repeat of an interrupted erasure, or the erasure of a second row, would find nothing in the neighbours and would not wait for those ids to expire.
