# The `missing` that a refusal advised made a dead letter of every record

Found by a model testing the fixes of 0.8.0.

**Showed:** `agent` was in `missing`, and a deploy dropped it. A later deploy added `coupon`, which no producer sent yet. Its refusal advised `missing=agent,coupon`, and with that every record became a dead letter.

**Cause:** since [an earlier fix](kafka-manuals-rename-zeroes-old-name.md), both names in `missing` mean a rename. The advice only added a name to the list, and did not look at the renames that this denied or left in force.

**Fix:** `MissingParameter` makes all advice. It first decides which renames are to stay in force, and then finds the entries that say just that. Plain names cannot say it in every case, so the entry `ADDED/DROPPED` denies one rename alone.

| the case | what the operator gets |
| --- | --- |
| A deploy adds a field that the newest records lack, and a dropped field is in `missing`. | The advice denies the new field's renames. |
| The same, but the operator has put the new field into `missing` too, and the records have the dropped one. | `RenameSample` refuses the deploy, with that advice. |
| The same, after a rename of another field. | That rename stays in force. |
| Two fields are dropped, and one is said to be unrelated to the added field. | The other's rename stays in force. |
| `status` reports a renamed field that is optional, and does not name its old name. | The advice keeps the rename in force. |
| A deploy drops a field, and `missing` has had a later one alone. | [The deploy is refused](kafka-advised-missing-zeroes-old-name.md). |

**Cost:** a deploy that replaces a field in one step, with both names in `missing`, is refused while the newest records have only the old name.

**Left:** the cases in which [the deploy does not notice](kafka-dropping-unused-field-makes-letters.md) that two fields are unrelated. They include the second row, if the newest records do not have the dropped field.

**Test:** `MissingAdviceTest`. Its tests for the first five rows failed before the fix.
