# A rollback dropped a table's last writer without a word

Found by a model that checked what the manual admits.

**How it showed.** A deploy added a table, and `job rollback` took it away with no flag. The table then missed 100 of 300 acknowledged events. A deploy of the same old jar was refused.

**Cause.** Each way to change a job had its own checks. A rollback accepted every loss but a backlog, so that it would be quick.

**Fix.** A deploy, a rollback, a restore, a table's drop and a first version all become a `NextVersion`. Its `Kind` lists the few exemptions. `checkAgainst` asks the sources and sinks, and `VersionJudge` applies what the controller knows.
A rollback needs a deploy's `--drop` flags, and the command prints itself with them. Only printing what goes was rejected, since the events are missed by the time that anyone reads it.

**Cost.** A rollback over a deploy that added work takes two commands.

**Elsewhere.** A new named job's topics are now probed as a deploy's are. A rollback could get past an upgrade's undated `changes()`, and is now refused as a deploy is.
`--drop-param '*'` resumed a paused job, because a pause is stored as a parameter. A deploy now keeps the pause.

**Test.** `DroppedDutiesTest` in the simulator. Its older case about rollbacks had sent only deploys.
