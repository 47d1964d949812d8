# A jar that only the controller could load took the cluster down for good

Found by a model testing the engine.

**Showed:** after an accepted deploy, nodes restarted without end. Neither a rollback nor a restart of all helped.

**Cause:** every node loaded every listed version, a failure ended its incarnation, and all work waited for all versions. A version left the list only once checkpoints covered the one before it, which needs running nodes.

**Fix:** a failed load is a line in `status`, and is tried again. Loading runs apart from the workers, since `define` may hang. Epochs wait for the current version only, a load for the versions of the epochs that it replays,
and a standby for the version that its lineage names. That also ends the lead that a lagging standby restarts on lineage of a deploy which it has not heard of. A commit drops the versions under which nothing committed.

Having every member load a jar before the deploy was not built: a node that is down or joins later needs this path anyway.

**Test:** `UnloadableJobTest`. **Cost:** none. Epochs still wait between such a deploy and its rollback.
