# A read after `sync()` overran its deadline

Found by a model testing clients under faults.

**Showed:** With a timeout of 10 s, the read was refused after 17 s.

**Cause:** Finding the job, making up the sync and reading each took a whole timeout.

**Fix:** All steps of a call share one `Deadline`.

**Elsewhere:** the same held after `catchUpAsync()`, and for updates while their job was being found. A sync under `Session.withTimeout` had that time for each of two commits, and now has it once. A plain `sync()` keeps the longer wait that the manual gives it.

**Cost:** Behind a backlog, such a read is refused at its timeout, where it might have succeeded after minutes.

**Test:** `ClientsAcrossJobsTest.aJobThatIsDown…`.
