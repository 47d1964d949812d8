# Timers whose new rows did not fit stopped all commits

Found by a model testing what the manual admits.

**Showed:** 1,000 timers each wrote 4 MB of rows, on nodes of 1 GiB. No epoch committed, so `table delete` could not remove the timers.

**Cause:** saved updates and due timers were one piece of large work, which paused as a whole when a node had no room.

**Fix:** new rows now [spill while their epoch runs](engine-cold-delete-stops-commits.md), so wide ones fit if the disk has room. When saved work still finds no room, the controller postpones all that has fallen due. Other epochs run without it, and it is tried again every 1 to 30 s.

**Rejected:** firing fewer timers in each epoch. An epoch that adds little always runs, so the timers would have taken the nodes past their limit in small steps.

**Cost:** all of the job's timers wait, and not only those at fault.

**Test:** `TimersAtTheLimitTest`.
