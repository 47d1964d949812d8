# A resend folds a newer letter first if its stage lies in an earlier round

Found by a model testing [the order of resent letters](resent-letter-undoes-newer-letter.md). It is **open**.

**Shows:** an item's listing fails in round 2. In a later epoch its sale, "if open, set sold", fails in round 1. After a resend the item is open, the sale is gone, and no letter is left.

**Cause:** the command puts letters of many epochs into one batch, and so into one epoch, where round 1 runs first. The sale finds nothing to sell and writes nothing, so `ResentRows` notes no writer, and the listing is not judged.

No fix was built. These were only thought through:

| option | verdict |
| --- | --- |
| Note a resent record as a writer even if it wrote nothing. | The listing stays a letter, but the sale is already spent. The row cannot come right by a resend. |
| End the batch wherever the stage changes. | The order is right. But letters of two stages by turns take an epoch each, and each batch makes its rows look newer to the next, so ordinary resends need `--out-of-order`. |
| End the batch only before a letter that can overtake an earlier one. | The likely fix. The catalog records overtaking only between the job's own sources, and would need it for the sources of letters too. |

**Until then:** resend one stage at a time, the older letters first. The second stage's letters may then need `--out-of-order`.

**Test:** [the script](../../bugs/resend-folds-newer-letter-first), which is expected to fail.
