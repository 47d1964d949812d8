# A follower repeats the records of a job that was restored alone

Found by a model testing the operator's tools.

**Fix.** `restore` refuses before it changes anything, if a follower may have had records from after the backup (`FollowersAhead`). `--job` can now be repeated, so the follower can be restored with its upstream while other jobs run. An operator who has no such backup names the follower with `--accept-repeats`.

**How it showed.** Of three jobs in a chain, the middle one was restored. It read its own feed again from the backup's position, and made its records anew. Once the operator had accepted the gap, the last job counted those a second time.

**Cause.** A record has no identity beyond its epoch and place, and the restored job has other epochs. So the follower cannot tell which records it has had.

**No choice of records is right.** The restored job may read an old event and a new one in one epoch, and combine them into one record that adds 2. The follower has had the old event, and needs 1. It is wrong whether it applies that record or skips it. Only a restore of both jobs gives the right answer.

`status` warns of the repeats when it offers the `skip`.

## The attempt that was undone

If the upstream read feeds or Kafka, `status` waited until it was fresh, and then offered a `skip` that left out all records up to that epoch (commit 9cb67b38). That ended the repeats in the first case, though its test still counted one in a full run of the tests. And it [dropped records that the follower never had](operator-offered-skip-drops-new-records.md), which is worse.

## Input that comes again later

A producer may send its lost events again at any time, also after the follower has gone on. Records that wait in event time may also be folded after the job is fresh. No epoch bounds those repeats. These designs were worked through on paper:

- Skip as many records in each shard as the follower has had. If the lost input is not sent again, that drops new records in silence. The number of records also depends on where epochs end.
- Skip records whose bytes the follower has had. An event that is sent again and a new event with the same key give equal records.
- Commit the offsets of all the upstream's streams with the follower's cursor, and have the restored job end an epoch at just those offsets. One producer that never sends again would then hold up the new input of all others.

**Test.** `FeedsTest.noRestoreOfAnUpstreamRepeatsARecord`, and `bugs/replaced/operator-restored-upstream-repeats-records`.

## The follower restored last

The same repeats came if the upstream was restored first, and the follower afterwards from a newer backup. `UpstreamsBehind` refuses that: the follower's saved position must lie in the running upstream, or that upstream must have been loaded from the same backup.
A restored job does not remember the epoch of its backup, so a follower's older backup is refused too. That one would miss records instead of repeating them, and the same flag lets it through.

## Timers

A model testing the fixes of feeds saw the same with a timer that had fired after the backup. The restored row still has the timer, so it fires again, and the follower counts both firings. Expiries should do the same, but were not run. The warning in `status` names both.
