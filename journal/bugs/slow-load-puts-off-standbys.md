# One slow load left a node without standbys for minutes

**Found by** a model reviewing the code before a release.

**How it showed.** In the simulator, after a standby's load that a slow worker had held up, the next standby was not built within half a minute.

**Cause.** The rest between two loads was three times the last load's time, with no limit.

**Fix.** The rest is ten seconds at most.

**Test.** `StandbyTest`, `oneSlowLoadDoesNotPutOffTheNextForMinutes`.

**Cost.** Where each load takes over three seconds, building standbys takes more than a quarter of a core.
