# Pipelined posts commit one to an epoch, and reads are not marked stale (open)

Found by a model testing the core.

**Shows:** twenty posts of one event were pipelined on one HTTP connection to an idle cluster. The last showed after 10 s, and no read was marked stale.

**Cause:** by reading, a POST runs alone on its connection until its commit, and the socket is not read meanwhile. A post counts as lag only once it has started.

**Fix:** not attempted. Counting the waiting posts would let one caller make all reads stale, so they should share epochs.

**Test:** [bugs/core-pipelined-posts-lag](../../bugs/core-pipelined-posts-lag/run), which is expected to fail.
