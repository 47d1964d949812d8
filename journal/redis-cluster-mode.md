# Redis clients in cluster mode

Two habits of such clients gave wrong answers. A node cannot see a client's mode: the connections that carry its commands say nothing that a plain client's do not.

## They scan every master

Each node lists the whole table, so [each key came once for each node](bugs/clients-cluster-scan-repeats-keys.md).

| option | why not |
| --- | --- |
| Each node lists only its slots' keys. | A plain client would get a fifth of the table. |
| Advertise another port to clients in cluster mode, and list a share there. | No command is ever redirected, so a client keeps its old view after a node is added, and would silently miss that node's share. No port is spare either. |
| Advertise one node at its usual port, and the others at a port where a scan is empty. | It is right for any old view, and was our plan for a while. But ioredis and go-redis send a plain `SCAN` to a random node. That works today, and would give an empty table. |
| Leave it, since Redis allows a scan to repeat keys. | Our manual says that no key comes twice. |
| **Tell each client of one master with all slots.** | Chosen. It is right for a client that scans all masters, one master or any node. |

The cost is that one client uses one node. The master is chosen by a rendezvous hash of the client's address and name, so a fleet of clients still spreads, and all nodes give one client the same answer. This was not measured under load.

`CLUSTER SLOTS` and `SHARDS` name the other nodes as replicas, so that a client with one seed still finds a new master. `CLUSTER NODES` gives them no role. We first named them as masters without slots, but Lettuce scans those too. And Redisson, which was not run, reads that command and by default reads from replicas.

**What remains.** Jedis's `scanIteration` scans every node that it knows, replicas included, as it does in any Redis cluster. Hiding the other nodes from it would strand a client whose only seed has died.

## Some send READONLY unasked

After `READONLY` a node gives stale rows without their epoch. That rule is fixed, and the epoch can still be had by naming `_epoch`. The brief allows it only if the caller has chosen it.

We read the sources of two libraries that send `READONLY` on every connection in cluster mode, since a Redis master ignores it: newer versions of redis-rs, and valkey-swift since its pull request 317. Neither was run.
Older versions of redis-rs, its fork in GLIDE, and redis-py send it only when told to read from replicas.

| option | why not |
| --- | --- |
| Ignore a `READONLY` that comes before a connection's first read. | That is just where a user sends it on purpose. |
| Refuse it from those libraries. | They would fail to connect. |
| **Ignore the first `READONLY` after `CLIENT SETINFO` has named one of them.** | Chosen. A user of theirs who wants stale rows names `_epoch`, or sends `READONLY` again. |

This is a list, and a further library may take up the habit. The node errs on the safe side for those that it knows: the read gets `STALE`. `RespReadsTest.theReadOnlyThatALibrarySends…` is the test.
