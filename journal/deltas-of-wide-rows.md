# Deltas of wide rows

## The problem

A fold changes about 100 bytes of a 4 KB row, and a delta checkpoint wrote the whole row to three disks. Most rows change between two checkpoints, so nearly every checkpoint was as large as a base.

## Where to note what has changed

| option | so |
| --- | --- |
| A table of masks beside the rows, by the key's hash | It needs no change to a row's layout, but costs a cache miss for each written row. Two keys with one hash could make an incomplete mask look complete. Not built. |
| A log of written places | Writing it is cheap, but it can grow to half the size of the rows, and must be sorted. Not built. |
| A mask at the end of the slot | A row that is spilled, fetched or copied for a reader changes its slot, so each of those paths would need code. Not built. |
| **A mask in the version, before its fields** | Every copy, patch, undo and spill already carries those bytes. It takes 44 bytes, which the wide load's slots had to spare. |

The mask names the epoch that it reaches back to. A delta uses it only if that epoch is not after the delta's start, and otherwise saves the whole row. So the choice of when to clear a mask changes only the size of deltas, never their content.
A row that is new, gains fields or outgrows its slot starts a new mask, and so is saved whole once. An erasure writes bases, and needed no change.

There are 256 pieces, of 20 bytes in a 4 KB row. Pieces of 64 bytes, as in [patches](patches-for-wide-rows.md), would make each changed float three times as dear.
The leading fields are always saved, since a fold writes them without further checks.

## Traps

- **A base leaves out expired rows.** Fetching such a row from the spill file stamps it with the running epoch, so the next delta has it, with no changes and nothing to apply them to. A delta therefore saves an expired row whole. The first property test missed this, and a directed test shows it.
- **A row that is written past its deadline** is saved whole too. We know no way in which a row that a base has left out is written in place, and no test fails without this rule. It stays because the other outcome is a partition that cannot be loaded.
- **A deploy moves the tail.** A load gives rows the newest layout, so a delta says how long the fixed part was.
- **Behind a key of about 450 bytes or more,** the mask lies beyond what each write saves for its undo.
- **The first property test wrote one field an event,** and passed without the note of the leading fields.
