# An empty spare retired three live nodes of the next cluster

Found by a model attacking the fix that keeps retirements on disk. No release had it.

**Showed:** after a disaster, three nodes were retired through a spare that had never joined. A new cluster was founded with the same ids, the spare was started, and three live nodes ended as retired.

**Cause:** the spare's disk kept the names without a cluster, and every cluster believed a node of none.

**Fix:** a disk that belongs to no cluster keeps no name. Its node passes a retirement on to the nodes that answer, and forgets it once one has saved it.
Refusing `retire` on such a node was tried first. `RegroupTest` rightly failed, since the manual offers it on any node.

**Test:** `RegroupTest`. **Cost:** none.
