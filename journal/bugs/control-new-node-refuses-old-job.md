# A node could not be replaced, if the founding job broke a newer rule

Found by a model attacking [the fix for upgraded nodes](time-upgraded-nodes-refuse-to-start.md).

**Showed:** a node with an empty folder exited with `cannot run the job`, since its settings named a job that only the fifth release would deploy.

**Cause:** such a node cannot know whether it will found a cluster or join one, and checked the job as for a new cluster.

**Fix:** it checks only that the job loads, as the fifth release would have declared it. `found` asks each of the five seeds whether its job can be deployed, and otherwise founds nothing and names the cause.

**Tests:** `SettingsTest.aJobThatLoads…` and `RegroupTest.aSeedThatCouldNotRun…`.

**Cost:** a wrong Kafka parameter in a new cluster's settings is named by `found`, and no longer when a node starts.
