# One job's status allowed a restart

Found by a model testing the status.

**How it showed.** `status --job` said that the next node may be restarted, while another job had lost two processes.

**Cause.** Each job works the flag out for itself, and the client passed it on.

**Fix.** `JointStatus.alone` keeps the flag only for a cluster's sole job. HTTP and Java share that code. Asking the other jobs was rejected, since the account may not read them. The cost is that a rolling restart needs the whole status.

**Test.** `JointStatusTest.onlyAStatusOfAllJobsAllowsARestart`.
