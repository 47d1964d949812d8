# One job that was down made every erasure fail

Found by a model testing the running system.

**Cause.** Any job's history may hold a key, so the command began an erasure in each, and stopped at the first that did not answer. A follower that was down stopped it before any row had gone.

**Fix.** A job that does not serve, or whose feeds stand still, gets an awaited part in the `JointErasure`. So do its followers. The controller of `main` keeps the keys in memory, and begins those parts when it can. Nobody hears of the dead letters that such a late part keeps, so it waits for them.
The command still fails if it could not delete a named row, but only after it has deleted the others. Leaving the job out was rejected, since "gone" would then be untrue.

**Cost.** The command waits one timeout for each job that is down. Format 7 adds fields to `JointErasure` and its messages.

**Elsewhere.** A drain goes on in all jobs that serve. It cannot end while a job is down, because only that job's processes can move its rows. "Gone" covers only what an erasure has deleted, and the command now names what it has not searched. A search of all rows' fields was rejected, since it would pull every table through one client.

**Test.** `ClientsAcrossJobsTest.anErasureGoesOnWithoutAJobThatIsDownAndEndsThereLater`.
