# A refused post was held against another caller's true resend

Found by a model testing the record of requests.

**Showed:** one HTTP caller's altered post was rightly refused. Another caller's true resend of the next offsets then got 409.

**Cause:** a node sums consecutive batches of one connection, and a port's callers share its connection. A batch stayed in the sum after other nodes had found that it differs.

**Fix:** a difference in such a sum is answered only after the earlier batches, and is withdrawn if one of them has a conflict of its own. The batch is then judged alone.

That left an altered post that could not be compared at all (208). The sum still differed, and the true resend behind it got 409.
Those are also the very requests of one sender who uses a new connection for each post, and should be told. A sender's id for each connection would have left that one with 208 alone.

So the port notes whether a sum spans several connections (`SharedSums`). If such a sum differs, the post gets 503 with the reason, and the port ends the sum with an empty batch. Sent again, the post is judged alone.
Callers behind a proxy that gives them one connection are one sender to the port, as the manual says.

**Tests:** `PipelinedBatchesTest`, `PostsOfTwoCallersTest`.

**Cost:** a lock and a map entry for each post. A sender that changes connections, and repeats a 503 unread, gets 208 where it could get 409.
