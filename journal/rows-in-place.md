# Changing rows in place

## The problem

An epoch's first write to a row copied it to a free slot. So an event waited for ten cache lines, five of the row and five of the slot, and then paid
to allocate, to repoint the index and, two epochs later, to free. Loading lines was the largest entry in the profile, at 15%.

## Options

The standard load at one node's size, in ns an event, three times side by side ([method](table-layout.md)).

| option | ns | notes |
| --- | --- | --- |
| Copy on write, with the free slots fetched ahead | 538, 544, 549 | Readers need no check. Kept as `experiments/copy-on-write`. The patch also loses the batch's probes, which the first release partly reused. |
| Change in place, with the old version copied to a log | 424, 424, 418 | Chosen. The yardstick gains less from it: 219 against 260. |
| Change in place, with only the overwritten words logged | not built | It would spare a wide row its copy, but a reader would have to piece an old version together. Wide rows later got [patches](patches-for-wide-rows.md). |

## How it stays right

- The writer saves the version, links the copy, stamps the row with its epoch, and only then changes it. A reader copies the row and looks at the stamp again.
  If the stamp has passed its epoch, it follows the link. It never waits, and never decodes bytes that may be torn. With that second look removed,
  `ConcurrencyTest` failed five times in eight.
- An abort does not change a row back, since a reader that was copying it meanwhile would find the old stamp on torn bytes. The saved version gets a new slot.
- A failed record does change it back, but leaves the new stamp. Such a row shows in a delta although it is unchanged, which is harmless.
- The log is freed by the page. Versions that a pin still shows move to slots first, so a long export holds one version of a row and no more.

## Wrong guesses

- That it would pay at once. The first version gained 30 ns. It gave pages back to the shared pool every epoch, and kept a list of the saved versions.
  Pages are now reused, and the rare abort or pin walks them instead.
- That writing the copies was a cost. With the copy left out, an event took 510 ns against 503.
