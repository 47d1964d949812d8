# The heap's guard cut a `finally` short

Found by a model testing the core. The guard itself had brought this bug.

**How it showed.** A fold held a lock, or filled a list that its thread keeps, and tidied up in `finally`. After one greedy event the lock stayed held and no epoch committed, or later rows counted what the list still held.

**Cause.** After one refusal, `HeapBudget.check` threw at every call into the JDK until the record ended.

**Fix.** Code that has been refused once may go on until only a thirty-second of the heap is free. Its record fails all the same. A call without arguments or a result, such as `unlock` or `clear`, is never checked, so the first refusal cannot fall there either.

**Test.** `FatalCodeTest.aFoldThatLacksHeapCanStillTidyUpAndLoadClasses`, which failed without the fix.
