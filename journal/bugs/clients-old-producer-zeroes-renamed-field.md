# A producer that outlived a rename had events counted as 0

Found by a model testing the clients.

**Showed:** a batch with one event of the new name and one of the old was acknowledged. So was any batch from the client of 0.7.0.

**Cause:** a node went by the names that a batch had anywhere, and older clients give no names.

**Fix:** a batch says which fields its sender knows, and which of them it knows to be dropped. For a rename that the sender has missed, the node reads the events, and refuses the batch if one has a value under the old name and none under the new.

**Elsewhere:** a producer that lacked a new choice field gave every event the first choice. It is now refused, as a post is.

**Left:** a client of 0.7.0 does not say which fields it knows, so its events still get that first choice. It packs an event that gives the first choice to the same bytes, so a refusal would stop sound producers. A rename back to the older of two names that the job has read side by side looks just like the end of an added field. Refusing it would stop sound senders after a rollback.

**Cost:** the node reads the batches of such senders once more.

**Test:** `OutdatedBatchesTest`. `OutdatedBatchesTest` was seen to fail with the fix switched off.
