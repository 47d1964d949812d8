# A restore into a cluster with the same job loses the upgrade's date of timers

Found by a model testing the operator's tools.

**Shows:** the backup of an upgraded cluster, from before its first deploy, is restored into a cluster that has the same timers. They are dated 0, and so would keep rows that expired under the earlier release. Under another job the date was kept. This was seen in the catalogs, not on real processes.

**Cause:** such a catalog knows a timer only by its live source. `RestoredCatalog` kept the cluster's own source of that name, and marked it as not live.

**Fix:** a timer's source is live if the backup's is.

**Test:** `RestoredCatalogTest.theBackupsTimersAreLiveAlsoIfTheClusterHadThem`. The fix costs nothing.
