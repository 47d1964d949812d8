# A fenced node kept its protocol thread busy

Found by a model that read the waits of real nodes, after a fenced node had returned with its link still slow.

**Showed:** With 4,096 partitions on seven crowded nodes, the fenced node's protocol thread was late for over 1,100 ms of each second, and the others' for about 400. Its peers waited 100 to 250 ms for its answers.

**Cause:** `CatchUp` walked the history of each of its 1,750 partitions four times a second, so as to have a fresh report at the moment of its return. The walks grew with the lineage.

**Fix:** A fenced node walks nothing. It begins when it may return.

**Test:** None, since the simulator charges nothing for a walk. On real nodes, a slow link then kept its node out for as long as it lasted.
