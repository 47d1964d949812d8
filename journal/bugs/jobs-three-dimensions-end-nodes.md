# An array of three dimensions ended nodes

Found by a model testing the core.

**How it showed.** A fold of `main` made `new double[days][24][60]`, and one event had a wild number of days. Each node that got the event ended.

**Cause.** `ClassRewriter` checked only an array's last two dimensions.

**Fix.** It works out the size from all dimensions, with each inner array's header.

**Test.** The case `cube` of `GreedyJobTest`, which failed without the fix.
