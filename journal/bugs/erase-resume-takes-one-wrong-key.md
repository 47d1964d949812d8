# A resumed erasure accepted one wrong key among several

Found by an independent check of [the fix for wrong keys](erase-resume-takes-other-keys.md).

**Shows:** an erasure of two people waits for their records in event time. It is resumed with one key mistyped. The command accepted that, `gone` turned true, and the other person's row came back.

**Cause:** the control log held only the time of the newest waiting record, so only that record was checked. Nothing was checked once event time had passed it, which is usual by the time that an operator reads `status`. Nothing checked the tables, or an erasure that waited only for another job.

| option | verdict |
| --- | --- |
| Keep the number of waiting records. | It passes the script, but says nothing once some have been folded. |
| Refuse without a flag whenever nothing can be checked. | Nearly every resume would need the flag, and a typing error would still pass. |
| A hash of the keys. | The control log cannot be purged, and a key is easy to guess from its hash. |
| A hash in a row, which the purge removes. | No built-in table can hold it unseen. |
| **The tables' names, and a check digit modulo 251.** | Chosen. |

**Fix:** `RowsCheck` is recorded with an erasure's waiting records and with an erasure across jobs. It catches every single wrong character and every swap of neighbours in a text key. The check of the waiting records stays. The fix takes effect when the upgrade is finalized, and a client of 0.9.0 does not check.

**Cost:** the control log learns eight bits about the erased keys. Of 40 million viewers, 160,000 share each digit. Someone who can read the log and already suspects one key can make that suspicion 251 times as likely.

**Limit:** an unrelated set of as many keys passes once in 251 times, if no waiting record shows the mistake. The README lists this, and `RowsCheckTest.expectedToFailNoOtherKeysPass` shows it.

**Tests:** `RowsCheckTest`, `PendingErasureTest.aNewControllerKnowsWhatItWaitsForAndAsksForItsKeys`, and [the script](../../bugs/replaced/erase-resume-takes-one-wrong-key).
