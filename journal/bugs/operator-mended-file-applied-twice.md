# A file with one mended line was applied whole again

Found by a model testing the operator's tools; the manual admitted it.

**Showed:** after `--skip-bad-lines`, one line of 1,000 was mended and the command run again. That gave 1,999 views and no remark.

**Cause:** any other content was a new stream.

**Fix:** a file leaves marks of two runs of its lines, of which one edit spares one, and a file with skipped lines leaves a hash of its other lines. A new file that meets a mark is refused, and the message names the ways on. `--apply-whole` is one of them. For files of the fifth release, a shared standard start of 4 KiB or more counts.

Shared bytes were no use for small files, where the header is most of them. A similarity hash takes two days of events with few distinct values for one. The path says nothing after a rotation.

That missed a file that is edited in both runs, or has under eight events. So a file also leaves a sketch of its whole content (`SampleMarks`): tags of the 21 lines with the lowest hashes, in the file's order.
Three of those lines name registers that lead to the sketch. A new file looks up its own lowest lines, and is refused if it has about three quarters of a sketch's tags in their order.

| choice | why |
| --- | --- |
| The order counts | A daily list names the same people in another order. |
| Only lines that come once count. Where most repeat, four or sixteen lines count as one. | Files with a few values share all their lines. |
| Three quarters | By the binomial law, 21 samples find 98% of the files with a tenth of their lines changed, and refuse about 1% of the pairs that share half, in one order. |
| The runs stay | They find one edit however much the file has grown since. The sketch allows for about four times its length. |

In `SampleMarksTest`, none of 2,000 edited files is missed, and none of 2,600 new ones is refused.

**Still open:** a file of one or two events, one with over about a quarter of its lines changed, and a short one of a few lines that repeat. No fix is possible for those: each is, line for line, what another user sends as the next day's file.

**Test:** `IngestCommandTest.anEditedFileIsRefused…`, `EditedFilesTest` and `SampleMarksTest`, whose `expectedToFail…` shows what is left.

**Cost:** files that rightly share most of their lines with an earlier one, in order, need `--apply-whole`. A new file uses up to six more streams, and waits about an epoch more if it meets a mark.
