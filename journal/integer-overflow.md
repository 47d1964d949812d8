# A sum past 64 bits

A fold's `add` wrapped to a negative number, and an update's `add` stopped at the limit and was still answered as saved. Neither left a sign.
The rule is now one: such a sum changes nothing, and its record or update becomes a dead letter.

Lineage from earlier releases must still wrap and saturate, or its replay gives other digests and halts the cluster. So a replay has to know which rule ran.

| where to record the rule | why not, or why |
| --- | --- |
| with the job version | An upgraded cluster would go on wrapping in silence until somebody deployed. |
| a new field in `Lineage` | It is positional, so it needs a second format, and the flag passes through `Program.replay` and all its callers. |
| in the lineage's input (chosen) | A failed record is already replaced there by its dead letter. So any overflow that a replay meets in a fold is an old one, and wraps. Failed updates put their letters at the head of the first input, and a replay saturates only where there is none. No format changed, and `StoredFormatTest` has its old checksums. |

The trap in that choice is a fold that catches the `ArithmeticException`. It would commit one thing live, and another in a replay that does not throw.
So the overflow is remembered beside the exception, and fails the record whatever the fold does next.

An update is answered when it is on three disks, before the epoch that decides what it is added to. So [one whose sum may not fit waits for that epoch](bugs/core-overflow-drops-saved-update.md).
The cost in a fold is one branch for each `add`; it was not measured by itself.
