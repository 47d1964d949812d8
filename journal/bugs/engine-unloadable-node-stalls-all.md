# One node that could not load the running job stopped every epoch

Found by a model attacking the fix of [the unloadable job](engine-unloadable-job-blocks-rollback.md). No release had it.

**Showed:** a node restarted without a file that `define` reads. It was given partitions, and all epochs waited for it.

**Cause:** before that fix such a node failed again and again, which kept it out. After it the node looked well, and could take over any partition without lineage.

**Fix:** a node offers to take over only with the current job loaded. It also reports that it lacks a version under which epochs have committed, and is passed over until it has it, as long as three others do.

**Test:** `UnloadableJobTest`. **Cost:** none.
