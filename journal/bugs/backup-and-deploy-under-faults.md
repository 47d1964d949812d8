# `backup` and `job deploy` can fail over one silent node (open)

Found in [the fault runs](../independent-check.md) of an earlier build, and [by reading](../backup-behind-a-backlog.md).

**Shows:** both commands waited about a minute for a node that was cut off or paused, and then failed with "did not answer". That has not been tried again on this build.
Under overload a backup can start again and again, and it fails after five restarts from lost nodes. By reading, many listings at once could also starve checkpoints.

**Cause:** a backup starts again when a page or an epoch waits out the timeout, and nothing bounds the listings whose pages go before checkpoints. The wait for a silent node has not been traced.

**Fix:** not attempted.

**Test:** none shows it yet.
