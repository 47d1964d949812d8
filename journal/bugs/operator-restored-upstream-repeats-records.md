# A follower repeats the records of a job that was restored alone

Found by a model testing the operator's tools. It is fixed for input that the job fetches itself, and open for input that is sent again.

**How it showed.** Of three jobs in a chain, the middle one was restored. It read its own feed again from the backup's position, and made its records anew. Once the operator had accepted the gap, the last job counted those a second time.

**Cause.** A record has no identity beyond its epoch and place, and the restored job has other epochs. So the follower cannot tell which records it has had.

**No choice of records is right.** The restored job may read an old event and a new one in one epoch, and combine them into one record that adds 2. The follower has had the old event, and needs 1. It is wrong whether it applies that record or skips it. Only a restore of both jobs gives the right answer.

**Fix.** What `status` offers no longer repeats such records. If the upstream reads feeds or Kafka, and the follower has had records beyond the backup's, `status` waits until the upstream is fresh. It then offers a `skip` that names that epoch, and says that new records before it are left out too (`RepeatedRecords`). The plain value still takes every record.

**Cost.** With the offered value, the follower misses the records of the input that arrived while the upstream was gone. The epoch is the first in which the feed sees the upstream fresh, so it is later if the follower was paused or restarted meanwhile.

**Test.** `FeedStartTest`, which counted an event twice without the fix.

## Still open: input that comes again later

A producer may send its lost events again at any time, also after the follower has gone on. Records that wait in event time may also be folded after the job is fresh. No epoch bounds those repeats. These designs were worked through on paper:

- Skip as many records in each shard as the follower has had. If the lost input is not sent again, that drops new records in silence. The number of records also depends on where epochs end.
- Skip records whose bytes the follower has had. An event that is sent again and a new event with the same key give equal records.
- Commit the offsets of all the upstream's streams with the follower's cursor, and have the restored job end an epoch at just those offsets. One producer that never sends again would then hold up the new input of all others.

`bugs/operator-restored-upstream-repeats-records` shows it, and is expected to fail.
