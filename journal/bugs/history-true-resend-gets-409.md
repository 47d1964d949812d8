# A refused post was held against another caller's true resend

Found by a model testing the record of requests.

**Showed:** one HTTP caller's altered post was rightly refused. Another caller's true resend of the next offsets then got 409.

**Cause:** a node sums consecutive batches of one connection, and a port's callers share its connection. A batch stayed in the sum after other nodes had found that it differs.

**Fix:** a difference in such a sum is answered only after the earlier batches, and is withdrawn if one of them has a conflict of its own. The batch is then judged alone.

Left: if the other caller's altered post could not be compared at all (208), the sum still differs, and the true resend behind it gets a 409 that names "those sent just before them".
That takes one account, one port, and a resend that starts just where the altered post ended. These are the very requests of one sender who sends a stream again with `curl`, on a new connection for each post, and who must be told that it differs.
So a sender's id for each HTTP connection would end this case by giving up that one, and no rule can answer both rightly. Nothing is applied wrongly in either.

**Test:** `PipelinedBatchesTest`, whose `expectedToFail…` shows what is left. **Cost:** none.
