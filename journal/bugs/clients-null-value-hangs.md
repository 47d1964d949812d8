# A null value hung its call, and other callers' too

Found by a model testing the clients.

**Showed:** `set(field, null)` never ended, nor did 19 of 20 updates that were queued behind it.

**Cause:** packing threw `NullPointerException` on the network thread, which ended the pass over the queue.

**Fix:** `Update` refuses a null value at once, and a call whose try throws anything else fails alone.

**Test:** `ReusedBuffersTest`. **Cost:** none.
