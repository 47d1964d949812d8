# When a table is whole

**Problem.** Nine scripts showed a table that was behind, and was read as whole. Eight kinds of work could be left undone. They told the commit, the followers, a row that clients had to ask for, `status`, or nobody. Two graph searches and a patch worked out what lay downstream, and they disagreed.

**Rule.** A table is whole at an epoch only if nothing upstream of it has due work left.

- `Downstream` is the one graph. It follows emitted records, changes, timers, waiting records and watermarks. It runs only in an epoch that leaves work, so a healthy job pays nothing.
- `TaskTimers.takeDue` reports what it leaves, so no kind of timer can forget to. Expiries and walks report through `leftChanges`.
- `CommittedEpoch.isUnfinished` stays the one test, and the point read's code is unchanged. A deploy writes its marks into the epochs that are still readable. The controller adds lagging copies. A snapshot fetches the same list.
- An epoch with marks is always followed by another, even in an idle job. Otherwise a mark could stay for ever.

| option | why not |
| --- | --- |
| Readers compare the epoch with the job's first epoch. | They would need the catalog of the job that ran the epoch, which the state may have dropped. Without it, every deploy and pause would mark every index. |
| After the last round, ask every timer queue whether something is due. | This was built, and taken out before it ran. A fold may set a timer for a past time, which the manual says fires in the next epoch. A healthy job that does so all the time would always be stale. Such a timer is one epoch late, which is within the two intervals of P6. A timer that its own firings move on, and that stays in the past, is marked. |
| A look-up passes the mark on. | What a look-up wrote from a half-filled table stays wrong after the mark has gone. Only waiting helps, and only [copies](a-follower-waits-for-its-copies.md) are waited for. |
| `by` refuses any marked index. | An index on a table with a window would be refused at each step, although its answers are exact for their epoch. |
| Expiries for a job's `changes()` stay with the sweeper, as a stated exemption. | A derived count was then up to 256 epochs late, unmarked. They now use `ExpiryQueue`, for 16 bytes a row. Only an index still waits for the sweeper, since its reader checks each row. |

**The test that finds the next one.** `WholeTablesTest` draws jobs from stages on arrival and in event time, joins, both kinds of timer and window, lifetimes, changes, histories, indexes, outputs and walks. It runs each twice. One run has rounds held back, is paused, and gets its walks by a late deploy. Every table that this run leaves unmarked must equal the other run's, and the other run must have no mark. `-Djobs=N` draws more jobs.

**It found one at once,** in 15 of 30 jobs. While a stage in event time caught up, timers were set and fired within one epoch, and left their hints in the queue. The hints counted as work that the stage still owed, so the later stages stayed behind for one more epoch, and nothing was due that could mark them. Marking on such hints would have marked healthy jobs too. `Sequencer` now drops spent hints before it says what it owes.

**A wrong guess.** The first failures were put down to a watermark that confirms its step an epoch after a pause. Comparing runs at the same watermark left half of the jobs failing, with both watermarks equal.
