# A producer that differed in a later batch still had its new events applied

Found by a model attacking the fix of [the producer that went on](clients-differing-producer-goes-on.md).

**Showed:** after a restart, 12 of 12 producers that differed from a stream were told so, and had all their new events applied.

**Cause:** the node answered the difference at once, while earlier batches still waited for the witnesses. A producer stops only for its oldest batch's conflict. For this one it went back and sent on, in a new sequence that knew of nothing.
The first fix's test had no client that goes back.

**Fix:** a conflict is answered only after the sequence's earlier batches. That is on the node, so released clients have it too.
A producer that changes nodes in mid-stream also starts a new sequence. So it now sends nothing beyond the offsets that it saw taken until the earlier batches are answered, and its own checksum of them agrees.

**Test:** `PipelinedBatchesTest` checks the order of the answers, and `ProducerTest` the wait. **Cost:** none.
