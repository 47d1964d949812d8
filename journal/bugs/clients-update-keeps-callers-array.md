# An update kept its caller's arrays

Found by a model testing the clients.

**Showed:** a loop reused one `float[]` and one key buffer with `updateAsync`. All updates were acknowledged, and 199 of 200 rows held another row's vector.

**Cause:** values and keys were first read on the network thread, and again at each retry.

**Fix:** `Update` copies arrays, lists and mutable text when it is given them, and `RowKey` copies its key in and out. Lists of keys and event batches were copied already.

**Test:** `ReusedBuffersTest`. **Cost:** a few small copies for each read and update in the client.
