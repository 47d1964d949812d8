# Each renewal of a lease walked the whole backlog of input

Found by a model that profiled an overloaded cluster.

**Showed:** at a lag of 50 s, `Backlog.answer` took a fifth of the protocol threads' time. So an overloaded cluster slowed itself further.

**Cause:** a renewal skipped a stream only if attempts covered all of its batches. Under overload most batches wait beyond the stream's share, so every renewal judged all of them again.

**Fix:** a batch behind an attempt can leave no gap, so it needs no answer until the stream moves. The backlog keeps a list of the other batches, such as a question for the stream's position, and a renewal looks only at those.
With 1,000 batches waiting, 1,000 renewals judged a batch 999,000 times, and now never do. We did not profile the cluster again. Each change of the cluster's state and each tick still walks the backlog.

**Test:** `BacklogTest.aRenewalOfTheLeaseLooksAtNoBatchThatOnlyWaitsForItsShare`.
