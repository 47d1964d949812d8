# A retired node that woke was ended with a job's last copies

Found by a model testing changes of membership.

**How it showed.** Three voters' machines stood still and were retired. They woke, and within 15 s `main` had drained and barred them. Each still had about 90 copies of a named job, which lost partitions.

**Cause.** The controller of `main` asked only what `main` needs. The one check that knew of all jobs was in the client. It was skipped without a controller, and for an account that may not read the named jobs.

**Fix.** The controller of `main` records a retirement only when no named job uses the node. Until then it drains the node. The node that takes `retire` checks all jobs under its own account. A job's process also treats its machine's retirement as a drain. Before, it undid its own job's drain every 250 ms unless `main` had drained the node too. See [who decides that a machine is needed](../who-needs-a-machine.md).

**Cost.** With named jobs, `retire` takes one more status, and the record follows about a second later. Each status takes 3 s while a job is down.

**Limit.** A retired machine that stays silent until every job has removed it, or whose process ends, is barred at its return. That is what retiring means.

**Tests.** `RetiredAliveTest.aNodeThatAnotherJobNeedsIsDrainedAndStays`, `JobsNeedsTest`, and the mutant `retire-what-another-job-needs`.
