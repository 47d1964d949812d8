# A follower repeats the records of a job that was restored alone

Found by a model testing the operator's tools. It is open.

**How it shows.** Of three jobs in a chain, the middle one is restored. It reads its own feed again from the backup's position, and makes its records anew. Once the operator has accepted the gap, the last job counts those a second time.

**Cause.** A record has no identity beyond its epoch and place, and the restored job has other epochs. So the follower cannot tell which records it has had.

**What was done.** `status` used to speak only of missed records. It now says that records may repeat, and that restoring both jobs avoids it.

**Test.** `bugs/operator-restored-upstream-repeats-records`, which is expected to fail.
