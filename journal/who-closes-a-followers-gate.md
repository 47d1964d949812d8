# Who closes a follower's gate

**Problem.** A copy is old after a pause or a restore, but its position is whole. The gate closed only when the copy's feed had started and found a gap. Until then, outputs, producers and timers [looked up the old copy](bugs/jobs-resumed-follower-looks-up-old-copy.md). The restore command had a patch of its own for that, and a resume had none.

**Rule.** The decision that ends a pause or a restore puts a new number into the catalog. The gate is closed until each copy has committed a whole position with that number. A feed writes the number once it has the upstream's epoch of the moment at which the feed started. `RestoredCopies`, with its guess at which copies can load, is deleted.

| option | why not |
| --- | --- |
| Any commit of the copy after the decision opens the gate. | A batch that an old sender left at a node would open it. |
| Every deploy closes the gate. | A running follower could no longer be mended while its upstream is down. Its copies are not old at a deploy, and a changed copy closes the gate anyway. |
| A change of controller closes it, to cover outages. | Each failover would take longer, and would stop the follower if the upstream were down too. |
| A new field in the position holds the number. | Clients of 0.8.0 read positions for `erase`, and take one in a later format for that of a loading copy. So the number lies in `restored`, which copies never used. |

**A copy that cannot catch up.** If no job gives the table, the feed opens the gate with the old copy, as a running follower would go on with it. An upstream that is down or being restored is awaited, since it will have newer rows.

**A follower without room** [could not catch up, and held back the timers that would have made room](bugs/feeds-full-follower-stays-shut-after-resume.md). Its timers now go on while every copy is whole.

**Outages and hangs** end without a decision. There the feed of an output waits by itself (`CopiesFirst`): while it is behind, it sends no record before the copies of the same upstream have that record's epoch. It costs nothing while the feed keeps up.
Producers and timers did not wait then, which was [a bug](bugs/admitted-follower-looks-up-old-copy-after-outage.md). Now [a follower waits for its copies](a-follower-waits-for-its-copies.md).

**A wrong guess.** The first build asked the upstream for its job, to see whether it was being restored. The feeds' account lacks the admin right, so no copy loaded. It now asks for the status.
