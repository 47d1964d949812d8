# An old backup was refused if the empty cluster's job had event time

Found by a model testing backups.

**Showed:** the fifth release took a job whose `lookUp` in event time fed a fold on the same table. Its backup was refused by a cluster that ran any job with event time. A rollback to that jar was refused too, after a deploy of a mended one.

**Cause:** such a look-up was excused only in a catalog without the mark of the new planning. The mark outlived a restore, and stays for good after a deploy.

**Fix:** a restore puts the cluster's own mark aside with its other sources. A look-up is excused if its source is older than the mark.

**Tests:** `RestoredCatalogTest`, `OldLookUpTest`.

**Cost:** a plain look-up that is older than a job's first stage in event time is excused as well, since the catalog cannot tell it from the old kind.
