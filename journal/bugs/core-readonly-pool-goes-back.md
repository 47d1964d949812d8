# After `READONLY`, a Redis pool goes back in time at a cut-off node (open)

Found by a model testing the core.

**Shows:** a pool updates and reads a row through the majority, and then reads it at a node that is cut off. It gets epoch 5 and then epoch 2, and a plain `HGET` lacks its own update.

**Cause:** [`READONLY` without a quorum](clients-readonly-without-quorum.md) takes rows from any owner once the node's lease has lapsed. A node cannot tell a cluster without a quorum from a majority that goes on without it, and a pool's connections carry no token.

**Not tried:** any fix. The manual offers stale rows without a quorum, and the brief forbids going back, so refusing such reads would end one promise to keep the other.

**Test:** `bugs/core-readonly-pool-goes-back`.
