# A resent dead letter put an old state over a newer one

Found by a model that tried the manual's stated exceptions in 0.9.0.

**Shows:** a fold throws on an order's `packed`, `cancelled` follows, and the job is mended. A plain `dead-letters resend` made the order packed again, and exited with 0. Late records in event time did the same.

**Cause:** `resend` asked for `--out-of-order` only for changes, feeds and undecoded Kafka records. It had no doubt about an ordinary event.

| option | verdict |
| --- | --- |
| Ask for the flag for every letter. | Operators would always give it, and scripts that follow 0.9.0's manual would resend nothing. |
| Keep a digest of the row in the letter, and let the command compare. | It misses a later event that changed no value, such as the lifting of a ban that had failed. It races with new events, and knows no row for a letter of `(read)`. It also stops every counter on a busy row. |
| Leave a mark in the row, as a failed timer does. | The row has no field for it. |
| **Judge at the row: has it been written since, and would the fold overwrite?** | Chosen. |

**Fix:** each of the job's stages has a twin (`ResentFold`). Whatever is made of a resent letter goes to the twins, wrapped with the epoch of the first failure. `ResentRecords` compares that with the epoch that each row's version bears anyway. If the row may be newer, it tries the fold twice to no effect: on the row as it is, and with a changed field altered beforehand. A field that ends the same both times is overwritten, and the record becomes a letter again. The fix takes effect when the upgrade is finalized.

**Traps:**

- A resend before the job is mended makes a new letter with a new epoch, which would look newer than `cancelled`. So the new key ends with the first failure's epoch.
- Of several letters of one row, the first would make the row look newer to the second. So the row was judged as it was before the epoch's first resent record. That [was wrong too](resent-letter-undoes-newer-letter.md).
- The twin of a combining stage is ordered. It must not turn on the ranks of `StreamOrder`, which would slow every event of the job.

**Cost:** one more test of a field for each record that a job emits. The check errs towards the flag: a write in the epoch of the failure counts, as does a fold that wrote before it threw, a restart that loaded the row, or an earlier batch of the same resend. A combining stage folds resent records one by one.

**Limits:** a row that has been deleted since is made again. A fold that reads the old value and still decides wrongly is trusted. The origin is not carried through a join, a window or a wait in event time.

**Tests:** `OvertakenLettersTest`, and [the script](../../bugs/replaced/admitted-resend-undoes-newer-event).
