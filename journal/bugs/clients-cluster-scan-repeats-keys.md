# A scan in cluster mode gave each key once for each node

Found by a model testing the clients.

**Showed:** 200 keys for 40 rows, with redis-py's `scan_iter` and others.

**Cause:** Each node had a share of the slots, so such a client scanned them all, and each node lists the whole table.

**Fix:** Each client is told of one master with all slots. See [Redis clients in cluster mode](../redis-cluster-mode.md).

**Cost:** One client no longer spreads its commands over the nodes.

**Test:** `GatewayOnClusterTest.clientsInClusterMode…` and `allNodesGiveAClientTheSameMaster…`.
