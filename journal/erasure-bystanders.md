# What an erasure did to others, and what it missed

[An independent check](independent-check-0.7.md) left four faults open, all found by reading.

## Other rows' fingerprints

An erasure found its row's fingerprints by 16 bits of the row's hash. So one in 65,000 other rows of the partition lost theirs, and a late retry was applied twice.

| option | verdict |
| --- | --- |
| Keep the erased row's fingerprints, or shorter ones. | Not built. Whatever tells a used key from a new one confirms a guess just as well. |
| Leave the row's key out of the fingerprint. | Not built. A caller may use one key for many rows, and those would refuse each other. |
| Refuse every untimed key of a row with an erased row's 16 bits. | Not built. Such a row would be closed for good. |
| Only say so in `keys_known_since`. | Not enough, since the answer comes after the second add. It is done too, for the erased key itself. |
| **Keep all 64 bits of the row's hash, and leave 16 after an erasure.** | Built. The whole hash would confirm a guess, but it goes with the fingerprints. |

A slot grows from 14 to 20 bytes, and a request id from 48 to 56. The time that this costs was not measured. A restore now sends each fingerprint to its row's partition alone, where an erasure looks for it.

## Dead letters of a pending erasure

A waiting record that threw, or an output's record that Kafka refused, became a dead letter after the erasure had listed the letters.

| option | verdict |
| --- | --- |
| Delete the letter. | Not built. It may be someone else's, as any named letter may. |
| Name it in the progress, and end. | Not built. An ended erasure leaves the control log, so a caller who asks late would never hear of it. |
| **The letter stays a holder until an operator has dealt with it.** | Built. A resend may make the row again, so the rows are then deleted once more. |

The controller keeps no keys for an output, since an output may be kept for days and every failover would ask for them again. So any record of that output which the sink gives up meanwhile counts.

The new test made an older one miss an output's 15 seconds. The controller rests ten times as long as its last step took, and did so even once no erasure was left, which held up the next one. That rest now ends with the last erasure.

## A lost block

It was real: of three groups of two blocks, the middle one could turn to zeros unreported. A file's groups only bound its block size. But the file `cluster` is one block long, in every release, so it tells the size on the folder's first file system.
A folder that was written on a third file system with larger blocks, and then moved again, could then be reported as damaged when it was not. [A later check](final-check-of-meetings.md) ended that.

## Resends in the outside check

A 422 is now excused only by a try that was cut otherwise, and that began before the batch was first acknowledged. A port's own repeats have the post's cut, so they excuse nothing.

## Not fixed: an expiry that no epoch can hold

The sweeper forgets what it found once an epoch is aborted, so the search for the partition at fault meets nothing. Keeping the rows' hashes until the rows have gone would not be enough: new expiries would use up the budget of one, and the search would start again and again.
Expiries would have to count as due work that is left, as timers do, and no new ones may be collected until those are drained. The simulator's job has no expiring table, so nothing could show yet that this ends.
