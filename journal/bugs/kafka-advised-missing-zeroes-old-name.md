# After a rename with the advised `missing`, records with the old name counted as 0

Found by a model testing the fixes of 0.8.0.

**Showed:** a deploy that read `cents` and `amount` was refused, and advised `missing=amount`. A later deploy dropped `cents`. Records that still had that name counted as 0, without a dead letter.

**Cause:** the added name alone in `missing` was taken as the operator's word that the fields are unrelated. But the operator gave it before any field was dropped, when it said only that the records lacked `amount`.

**Fix:** `MissingParameter.objectionAfter` refuses the dropping deploy. It reads no records, so it also holds while the brokers are away. The refusal gives a value for each answer.

| `missing` before the drop | with the drop | the deploy |
| --- | --- | --- |
| `amount` | `amount` | is refused |
| any | `amount,cents`, or neither name | is a rename, and `RenameSample` judges it |
| any | `amount,amount/cents` | takes the fields as unrelated |
| both names, or no `amount` | `amount` | takes the fields as unrelated |

The manual now also says that a second rename of a field keeps its first name in `missing`.

**Cost:** if `missing` names an added field, a deploy that drops an older field needs one more entry there.

**Test:** `MissingAdviceTest.aNameThatWasInMissingBeforeADropDeniesNoRenameUnasked`, which failed before the fix.
