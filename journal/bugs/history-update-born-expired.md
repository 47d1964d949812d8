# An update was too old on its first send

Found by a model testing histories of requests under faults.

**Showed:** while the first seed had been cut off for a minute, a new client's update always ended as unknown, and was never applied.

**Cause:** the seed handed out its last map, and the client dated the request id by that epoch.

**Fix:** a node that cannot vouch answers with `LastMap`, which serves for stale reads but dates nothing. The client tries other nodes. Released clients get the bare map as before, since they could not otherwise connect without a quorum, so they can still meet this.

**Tests:** `OldMapTest`, `CurrentJobTest`.

**Cost:** without a quorum, connecting takes half a second longer, and `refresh()` and `GET /v1/tables` fail.
