# An independent check of the fixes in 0.7.0

A model that wrote none of the fixes made this check, in half an hour. It covers the changes from 8692ae80 to 1610f109.

## Tests and checkers that changed

Each test, fault script, mutant and simulator check that 0.6.0 had, and that was changed or deleted since, was compared with its old form.
The tests of files, and those of Kafka apart from the sink's, were compared by the names of their cases only.

Three checks had become looser than the changed promises need, and are strict again:

- `Settled` excused "batch time is ahead" in every run. It now does so only in a run that has stepped a calendar.
- `Epochs` took the timers' time on trust once a calendar had been stepped. That time may now never pass batch time. It still has no lower bound in such a run.
- The erasure tests no longer looked for the hash of an update's body in the nodes' files.

These changed with a promise, and were left:

- `FullNodeTest`, `StreamAheadTest`, `EventTimeBacklogTest` and `LimitsOfThePromisesTest` resend a batch that is refused as busy. Their limits are the same.
- `ShuffleLimitTest` no longer waits a second before it sends, since no batch would then be taken at all.
- `StreamsTest` expects "uncompared" for a recut resend through another node, since nodes no longer ask each other.
- `faults/upgrade` takes 422 where it took 208, and only if the stream holds the whole post. It no longer checks the dead letters of the release itself.
- `faults/outside` counts a 422 for a true resend as it counted a 208. It does not require 200 for a post that is sent again as it was cut; `StreamsTest` does.

## Two bugs, found by reading and then shown by a test

**An erasure said "gone" of a row that was back.** It deleted the rows, and only then searched for waiting records. A record that was folded in between made the row again, and was no longer there to be found.
With one record folded in each epoch, 3 of 12 erasures met this. The search now shares the snapshot that precedes the last look at the rows, so a record is either found or its row is seen.
Searching both before and after the deletes would also work, but scans every waiting record twice. Test: `PendingErasureTest`.

**A key that carries its time was applied twice.** A key younger than `key-lifetime` was taken to have its answer still. A key from a fast clock was used before its date, so its answer went earlier.
If its fingerprint had gone too, by an erasure or for memory, the retry was a new update. The rule now allows for five minutes of lead, or half the lifetime.
A first test with a lifetime of 2 s passed without the fix, since answers stay a little longer than they must. Test: `KeysFromFastClocksTest`.

## What held

Two runs put HTTP, Redis and Java clients under real partitions, pauses, kills, wiped and rolled-back disks, and judged every answer by 47 rules.
Two of the rules were new: a post that is sent again as it was cut is compared, and so is the retry of a post that was applied.

| commit | nodes | faults | calls | broken rules |
| --- | --- | --- | --- | --- |
| 2ea3e1c1 | 6 | 17, with two kills of all | 140,227 | none |
| 1ef70372, with the two fixes | 5 | 17 | 160,388 | none |

On real processes:

- Adds without a key, and unknown parameters, got 400.
- No late retry was applied again after a kill of all, two drains, or a restore into another number of partitions. Only the plain key of an erased row was new again, as the manual says.
- After a kill of all, 30 posts as they were cut got 200, 30 altered ones got 409, and a recut one got 422.
- Of three drains at once in a cluster of seven, one was refused. The voters stayed spread over three zones.

A wrong guess: an abandoned base checkpoint seemed able to lose restored fingerprints. The next checkpoint is then a base again.

## Left open, all found by reading

All but the third [have been fixed since](erasure-bystanders.md).

- A waiting record under another key, on which the job throws while an erasure is pending, becomes a dead letter that the erasure does not name. The manual now says so.
- An erasure drops the fingerprints of one in 65,000 other rows of its partition, and `keys_known_since` does not show that. The manual now says so. Keys that carry their time are still refused.
- The controller takes erasures that wait for event time one by one, at several epochs each.
- A lost block in a piece file may go unreported at opening, if all groups that are left start at multiples of a larger size.

## Not checked

Slow readers and full ports under load, the memory limit, and an update that is given up were only read. No run had real power cuts, mixed versions, Kafka or more than seven nodes. `faults/upgrade` and the mutants were not run.
