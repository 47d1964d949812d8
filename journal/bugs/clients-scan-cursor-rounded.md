# `SCAN` through node-redis 4 left keys out

Found by a model testing the clients.

**Showed:** after epoch 32, a whole scan gave 4,784 of 5,000 keys, with no error.

**Cause:** the cursor had 63 bits, and that client holds it in a double. A rounded cursor was still valid, and skipped keys.

**Fix:** the cursor has 53 bits. With over 64 partitions it drops the rank's low bits, and a page ends only where the cursor can say so. A check digit would have refused that client for good, and a table of cursors on a node would have tied a scan to that node.

**Test:** `CursorTest`.

**Cost:** a page can exceed its limit if more keys than that share a partition and 26 bits of hash (with 4,096 partitions).
