# Conditional updates

## The problem

Two moderators who each read a viewer and then banned it if it was not banned both won, in 18 of 20 tries.

## When to judge

| option | why, or why not |
| --- | --- |
| When the owner logs it, against the committed row and the pending updates | It would answer in milliseconds. But the open epoch's events may change the field first, and that epoch may yet be aborted, so the verdict would not be in log order. |
| **When its epoch applies it** | The row is then exactly what the log says. The answer waits for the commit, and nothing else does. |

Only the second was built.

## Where the verdict lives

A retry must get the same answer from any later owner, so the verdict belongs with the request id. The owner marks an update that did not apply in its lineage, by the complement of its position.
The ledger is made from lineage everywhere, and checkpoints copy it, so standbys, replays and repairs needed no change. No released position is negative, and so no stored format changed.
A condition is an edit with the complement of its field's number, which released nodes refuse as unknown.

The first plan was to send a waiting request through the retry path again at each commit. That path can refuse, as when the lease has run out, and a logged update must never be refused (R7).

An update without conditions pays for one pass over its edits.
