# The control port's address was still taken after it had been closed

Found by a model running the tests on a crowded machine.

**Showed:** `RegroupTest` stopped a node and started it at once, and got "Address already in use".

**Cause:** Linux keeps a listening socket until the thread that waits in `accept` has woken, and `close` did not wait for that.

**Fix:** it does.

**Test:** `ControlPortCloseTest`. **Cost:** none.
