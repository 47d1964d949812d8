# A new named job waited for a dead node

Found by a model reading the manual.

**How it showed.** A node died just after a job's first deploy. The job stayed `starting` until that node was back.

**Cause.** A job's control log was founded only if all of its first five seeds answered, and its partitions got owners only once every seed had joined.

**Fix.** If one of those five is down, the controller of `main` lists the job anew, under a new number and with the nodes that are up. A new number means new processes and folders, so a founding that got halfway leaves nothing.
If only three or four nodes are up, the others hold places among the voters until they return. A job gives its partitions owners only after `main` has recorded its start, so a job that is replaced has done no work. It then waits only for nodes that are up.

Founding with any three seeds that answer was rejected. Two attempts could then leave folders of two clusters under one job.

**Cost.** A first deploy takes about a quarter of a second longer.

**Elsewhere.** `tidetable found` still needs all five seeds, since nothing else can show that a missing disk holds no cluster.

**Test.** `FoundingAnewTest`, `DeathAtFoundingTest`, and `QuorumRecoveryTest.aGroupThatIsFoundedWithoutTwoSeedsTakesThemInLater`.
