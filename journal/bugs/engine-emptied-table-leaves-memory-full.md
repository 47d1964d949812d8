# After its table was emptied, a cluster refused events until an update came

Found by a model testing what the manual admits.

**Showed:** rows filled the nodes, and `table delete --all` removed them. Events still got 503 minutes later.

**Cause:** the base after the deletes was written while their tombstones were in memory, so those counted as the new peak, which the node reserves. Only another base frees that room, a head has only one base, and no event could move the head.

**Fix:** a partition that is due for such a base has its next epoch leave lineage, even without input. That moves its head. Allowing a second base at one head was rejected: its chunks would have the names of the first one's, and other content.

**Elsewhere:** a partition whose rows expired after its last base, and that got no write, kept its reserve in the same way.

**Cost:** one more base for an idle partition that has halved.

**Test:** `RoomAfterRowsHaveGoneTest`.
