# A seed never levelled its disks

Found by the simulator: seed 95373 on 5a0222aa, one of 60,000.

**Showed:** one partition never had a checkpoint of its newest epoch, though the cluster had been idle for two minutes.

**Cause:** the check was wrong. Batch time had jumped by an hour after the last event, which an event clock takes for an outage. It then ticks in every epoch until input comes, so its partition is never idle. The product checkpointed it every five epochs.

**Fix:** if the disks have not levelled off after a minute, a scan shows whether the clock awaits input. Only then, and only for its partition, the checkpoints must reach the epoch of that scan, and not the newest. The time allowed is the same.

**Test:** that seed, which passes on 5a0222aa with this change. Today's code draws another run for it.
