# `backup` and `job deploy` beside a silent node, and scans beside checkpoints

Found in [the fault runs](../independent-check.md) of an earlier build, and [by reading](../backup-behind-a-backlog.md).

**Showed:** both commands waited about a minute for a node that was cut off or paused, and then failed. Under overload a backup started again and again. By reading, many listings could starve checkpoints.

**Did not repeat**, on five processes with the default timeout:

| try | result |
| --- | --- |
| A node is paused or cut off just before the command or up to 2.2 s into it, once the controller; five tries of each command | All succeeded, in 2 to 7 s. |
| An owner is paused while a backup reads 220,000 rows | It succeeded in 16 s, against 4 s with no fault. |
| The same backup while the lag grew from 24 to 56 s | It succeeded in 41 s. |

A backup still gives up after five snapshots that each lost a node, and says so.

**Cause of the starving:** workers took every waiting page before any checkpoint or fold of a standby, and callers decide how many pages wait.

**Fix:** pages leave every fourth turn to that work.

**Test:** `WorkerPoolTest.aCheckpointGetsATurnHoweverManyPagesWait`. Many listings were not tried on real processes.

**Cost:** scans are slower while other work waits.
