# admitted-repartitioning-loses-updates (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/admitted-repartitioning-loses-updates) shows it.

**Loss, after an operator's mistake.** While the number of partitions is changed, the paused cluster acknowledges a ban after the backup. The new cluster lacks it. `job pause`, `backup` and `restore` exit with 0, and none warns.

**Promise:** README, an acknowledged update "is applied exactly once"; it says that the change takes a backup and a restore, and not that updates must stop. backups.md does say so in bold, so a user who manages to stop every service loses nothing.

**Trigger:** the steps of backups.md, with one service still running. The control sends the ban before the backup.

**Seen:** in 2 of 2 runs.

**Cause (read):** a pause stops only events and timers (core/controller/admin/Deploys.java:103, jobs.md), and no command stops updates.

If you add such a command or flag, put it in the place of the script's `job pause`.
