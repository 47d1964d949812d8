# Two messages gave the wrong advice, and a setting was capped in silence

Found by a model testing restarts, and by reading. All are fixed.

- A node whose `handover-limit` ran out logged that there was no controller. The last reply was a status report, and `Handover` took any such reply for a missing controller. It now reads the report. `HandoverTest` has the case.
- When a mended jar replayed to another digest, `status` advised `accept-replay`, which would have made the wrong rows final. While a later jar stands in for a version that does not load, it now says to deploy another jar. `UnloadableJobTest` has the case.
- `readable-epochs` above 16 acted as 16, since the cluster's state lists no more epochs. Such a value is refused. To honour it, all nodes would have to agree on one value, because that list is replicated state. `SettingsTest` has the case.
