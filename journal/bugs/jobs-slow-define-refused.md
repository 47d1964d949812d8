# A job that took eight seconds to define itself was refused

Found by a model whose tests' deploys failed on a busy machine. Trying each jar in a process of its own had brought this bug to `main`.

**How it showed.** `job deploy` or `restore` failed with "the job did not finish defining itself".

**Cause.** The controller allowed 15 s. Those now had to hold the start of a JVM and two runs of `define`, where 0.7.0 had one run for `main`.

**Fix.** The controller allows 36 s, which holds the trial's 20 s too.

**Test.** `GreedyJobTest.aJobMayTakeSecondsToDefineItself`.
