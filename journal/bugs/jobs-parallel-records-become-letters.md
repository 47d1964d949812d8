# Good events became dead letters when workers shared the heap

Found by a model testing the core. The heap's guard had brought this bug.

**How it showed.** Each fold used a scratch array of an eighth of the heap. With eight workers, 7 to 16 of 150 events became dead letters, and `status` called the job not deterministic.

**Cause.** `HeapBudget` refused a record whenever the heap was short, whoever had filled it. The check of determinism took one refusal in its two trial folds for a different result.

**Fix.** `HeapQueue` knows the running records that have taken much. A record that lacks room waits for them to end. If all of them wait, one gives up its memory, and is folded again in a turn in which the others give way. The check of determinism ignores a lack of heap.

**Cost.** One more test for each record. Records that do not fit together run one after another, with a collection between them.

**Test.** `GreedyJobTest.recordsThatFitOnlyOneAtATimeAreAllFolded`.
