# A follower repeats the records of a job that was restored alone

Found by a model testing the operator's tools. It is open.

**How it shows.** Of three jobs in a chain, the middle one is restored. It reads its own feed again from the backup's position, and makes its records anew. Once the operator has accepted the gap, the last job counts those a second time.

**Cause.** A record has no identity beyond its epoch and place, and the restored job has other epochs. So the follower cannot tell which records it has had.

**What was done.** `status` used to speak only of missed records. It now says that records may repeat, and that restoring both jobs avoids it.

**Designs that fail.** These were worked through on paper, and none was built.

- Skip as many records in each shard as the follower has had. If the lost input is not sent again, that drops new records in silence. The number of records also depends on where epochs end, as with `changes()` and combined writes.
- Skip records whose bytes the follower has had. In the script, the event that is read again and a new event with the same key give equal records. The follower must drop the first and apply the second.
- Go on at the upstream's present epoch. That loses all new records since the restore, and a producer may still resend later.

**What a fix needs.** Only the input tells those cases apart. The follower would have to commit the offsets of all the upstream's streams with its cursor, and the restored job would have to end an epoch at just those offsets.

The manual's promise that no record is applied twice had been narrowed to the restored records. It is back in the words of 0.7.0.

**Test.** `bugs/operator-restored-upstream-repeats-records`, which is expected to fail.
