# An HTTP port kept a named job's old rules

Found by a model testing named jobs.

**How it showed.** A deploy gave a source a choice that every event must have. A port that had taken posts before went on accepting events without it.

**Cause.** The port compared its client's catalog with the version of `main`. The node's own process does not know a named job's version for certain.

**Fix.** A post carries the version by whose rules the port checked it. The job refuses new events that an earlier version checked, and the port then checks the post again.
Taking the version from the list of jobs was rejected, since that list hears of a deploy only after the deploy has returned.

**Cost.** The first post after a deploy is sent twice inside the cluster.

**Elsewhere.** New keys, raised bounds and renamed fields had the same gap, and are covered.

**Test.** `ChangingAJobTest.aPortGoesByANewRuleAtOnce`.
