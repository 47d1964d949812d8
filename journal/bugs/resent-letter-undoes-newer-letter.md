# A plain resend put an older letter over a newer one

Found by a model testing [the check of resent records](admitted-resend-undoes-newer-event.md), before its release.

**Shows:** with no fault, `dead-letters resend` exited with 0, left no letter, and left an old value in three ways.

- An item was listed and then removed. Both events failed, in stages of different rounds. The item ended open.
- A ban and its lifting failed, and the ban failed again in a resend before the fix. The account ended banned.
- A fold added to one element of a vector, and copied the event's price into another. The old price won.

**Cause:** the check assumed that letters which are resent together are folded in order, so it ignored every write after the epoch's first resent record. But stages run by round, and the command sorted letters by their last failure. The same assumption hid a live write between two rounds. The trial of a vector altered one element, and compared the whole vector.

| option | verdict |
| --- | --- |
| Only sort by the first failure. | It mends the ban, but cannot order rounds. Kept as well, since such letters then need no flag. |
| Count every earlier write of the epoch as newer. | Of an ordinary run of letters for one row, only the first would go through. |
| Remember the newest first failure among a row's resent writers. | It takes two stages' letters of one epoch to be in order, and their order is not known. |
| Forget the writers after each round, to catch live writes. | It stops a single letter whose event writes one row in two rounds. |
| **Let a record overwrite only what is known to be older.** | Chosen. |

**Fix:** `ResentRows` notes who has written each row that a resent record has reached in this epoch, live records included. Another resent record is older if it first failed in an earlier epoch, or comes earlier in the same *queue*: the letters that one stage made in one epoch and partition. Any other may be newer, so the record stays a letter, and the command names `--out-of-order`. Each late record has a queue of its own, since late records are not in the order of their times. A record that fails again keeps 24 bits of a hash of its queue in its key, so that a resend before the fix does not make an ordinary run of letters need the flag. A record does not make a row again that a newer one has deleted in the same epoch. A vector is altered and compared element by element.

**Cost:** one test of a field for each fold. In an epoch with resent records, each write in their partitions also looks its row up in a map. The check goes by rows, so of two stages' letters of one epoch and row, the second needs the flag even if it sets another field. An older letter of a later round is kept, and not folded in its place.

**Tests:** `LettersResentTogetherTest`, `OvertakenLettersTest.aLateRecordDoesNotOverwriteAnotherLateOne`, and [the script](../../bugs/replaced/resent-letter-undoes-newer-letter).
