# After the upgrade no node started, if the founding job broke a newer rule

Found by a model testing the fixes of event time.

**Showed:** every node exited with `cannot run the job`, since two of its stages in event time shared a table and one fed the other.

**Cause:** each start checked the job in the node's settings as if for a new cluster.

**Fix:** that job is checked only on a data folder that no node has used, and by `cluster start` only in a new folder. The controller still checks it when it founds a cluster.

**Test:** `SettingsTest.theFoundingJobIsNotCheckedOnAFolderThatANodeHasUsed`. **Cost:** none. A node with an empty folder needed [a fix of its own](control-new-node-refuses-old-job.md).
