# Other events at taken offsets got 200 while a node was paused

Found by a model testing the record of requests.

**Showed:** a stream's name was used again while the node that had taken it in was paused. The post got 200, and none of its events was applied.

**Cause:** a call took "cannot be compared" for success whenever one of its tries had gone unanswered. One pause brings about both.

**Fix:** a single post or `send` never knows that its offsets were free, so it now reports the overlap. A producer takes an overlap for its own only if it saw the stream short of those offsets: its node's watermark questions tell it where the stream stands, also while it is idle.

| other option | why not |
| --- | --- |
| Compare the commit's epoch with the newest that the client knew | An idle client's epoch is arbitrarily old. |
| Ask for the position before the first try | An interval more for each post. |
| The sender's id in each commit | Exact, but a new stored format, and a larger commit for each range. |

A rival that took the offsets in the very second of a failover needed [a further fix](clients-rival-passes-for-lost-try.md).

**Tests:** `ProducerTest`. Its test of a retry after a lost answer now first lets the producer see the offsets free; without that the answer is an overlap, which is tested too.
**Cost:** in a failover, a true resend of one of several concurrent posts that shared a large range gets 208 and not 200.
