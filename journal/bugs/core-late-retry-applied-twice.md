# A retry after `key-lifetime` is applied again (fixed later)

Found by a model testing the core; the manual admitted it.

**Shows:** with a lifetime of 10 s, a repeat under the same `Idempotency-Key` after 15 s got 200 with a new stamp, and the row had the `add` twice.

**Cause:** `RequestLedger` forgets the key. A key that the caller chose has no date, so the owner takes it for a new one.

**Why no fix is possible:** a late retry is the same bytes as a first sending under that key, so only what the cluster has stored can tell them apart. There are 2^n sets of used keys among n keys, so a store that tells all of them apart
grows with every update, without end. At 50,000 updates a second and 16 bytes a key, that is 69 GB a day, all of which each update would have to consult. A store of fixed size must give two such sets the same state,
and so either applies a retry again, or drops an update that is new. A Bloom filter does the second, and in the end for every update.

The bound can only be avoided if the request says how old it is. Keys from `newKey`, from the `update` command and from a node do, and their late repeats are refused. To demand that of every key would turn away all programs that follow the manual.
For other keys the answer states the lifetime, which [now holds](core-key-lifetime-cut-short.md) however many epochs are aborted, and `key-lifetime` can be raised.

A repeat under another account is another update on purpose. Otherwise one account could swallow another's update by guessing its key.

**Since fixed:** see [Retries](../retries.md).
