# Another cluster's retirements could reach the controller

Found by reading.

**Showed:** not on real processes. A node that had learnt of one cluster's retirements, and had never been admitted there, offered those names when it asked to join another.

**Cause:** the controller checks the mark that a data folder gets at its admission. The control log's ledger belongs to a cluster earlier than that, and its own check waits for three seeds to answer.

**Fix:** a node tells the controller of retirements only once its process has found a leader of the ledger's cluster, or has a seat there.

**Test:** `RegroupTest.theRetirementsInAnotherClustersFolderAreNotPassedOn`. **Cost:** none.
