# `max(tidetable_healthy)` hid a named job's trouble

Found by a model testing the status.

**How it showed.** It stayed 1 while `status` was unhealthy.

**Cause.** Each job had its own series, and the manual says to take the maximum.

**Fix.** Every series now covers all jobs, and `tidetable_job_healthy` has each job's own health.

**Test.** `JointStatusTest` covers the rule that the metric shares with `status`. `SeveralJobsTest.aRollbackEndsTheProcessOfALoopingFold` reads the metric.
