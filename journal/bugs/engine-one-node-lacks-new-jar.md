# One node that could not load a new jar stopped all epochs

Found by a model reading the manual.

**How it showed.** After a deploy whose `define` read a file that one node lacked, no epoch committed until an operator acted.

**Cause.** A node was fenced only for lacking a version that had committed an epoch. A new version could not commit one without that node.

**Fix.** A node is fenced once it has lacked any needed version for 3 s while three others have it. The wait keeps a jar that loads nowhere from fencing the first nodes to say so. A load that has not ended after 15 s counts as a failure.

**Test.** `UnloadableJobTest.theOthersGoOnWithoutNodesThatCannotLoadANewJob` and `noNodeIsFencedForANewJobThatNoneCanLoad`.
