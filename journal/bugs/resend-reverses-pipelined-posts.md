# A plain resend reversed two pipelined posts

Found by a model testing [the order of resent letters](resent-letter-undoes-newer-letter.md), before its release.

**Showed:** one connection pipelined `packed` to the stream `warehouse`, and then `cancelled` to the stream `support`. Both failed before the first shuffle, in one epoch. After a resend the order was packed, in 5 of 5 pairs, and no letter was left.

**Cause:** the command sorts an epoch's `(read)` letters by their streams' names. That was the epoch's order until pipelined posts got predecessors. All these letters counted as one queue, so the node took their order as known.

| option | verdict |
| --- | --- |
| Number the letters by their place in the manifest. | It would apply both in order. But a letter does not record that place, so its key would need a new form. Not built. |
| End the command's batch at each change of stream. | It takes an epoch for each, and all later letters of the row would need the flag. |
| **Make the stream part of the queue.** | Chosen. |

**Fix:** once the upgrade is finalized, the entry of a resent `(read)` letter names its stream. A record that would overwrite what another stream's letter of the same epoch has written stays a letter. Kafka's partitions have no predecessors, so they stay one queue.

**Cost:** the entry has a new flag and field. The second stream's record is kept even if the names happen to sort in the true order. The row then has the older value until the user acts on the letter, which the command names. The finder's control is such a case, and now leaves five letters. Folds that depend on the old value still run in the order of the names.

**Tests:** `LettersResentTogetherTest.theOrderOfTwoStreamsLettersOfOneEpochIsNotKnown`, `oneStreamsLettersOfOneEpochGoThrough`, and [the script](../../bugs/replaced/resend-reverses-pipelined-posts).
