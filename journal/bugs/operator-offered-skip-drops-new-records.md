# The offered `skip` dropped records that the follower never had

Found by a model testing the fixes of feeds. No release had it.

**How it showed.** A job was restored alone while its follower was paused. With the `skip` that `status` offered, the follower lost all ten events that were acknowledged after the restore, although no record could repeat.

**Cause.** [An attempt at another bug](operator-restored-upstream-repeats-records.md) left out every record up to the epoch in which the feed first saw its upstream fresh. That epoch comes late after a pause, and new records before it cannot be told from repeats. A copy that is only looked up also counted as input that is read again.

**Fix.** The attempt is undone. `status` offers the plain value, which takes every record.

**Cost.** The other bug is open again in full.

**Test.** None of its own, since the code is gone. `SeveralJobsTest.aRemovedJobComesBackFromABackupAndItsFollowerLoadsItAgain` follows the plain advice.
