# Standbys that fold in place

## The problem

At twice Tidewater, standbys took 1.1 of eight cores. An earlier study had saved 0.4 of that by keeping no old versions, in one pair of runs.

## What old versions cost

One cluster ran six ways side by side, chosen by the partition's number, so that a busy host slowed all alike. Figures are the thread's
processor time in ns for each folded record, on a virtual Intel Emerald Rapids with 4,096 partitions. They are medians of five nodes' samples of 10 s.
The ways that keep no versions gave wrong answers, and were for measuring only.

| an epoch's first write to a row | owner | standby |
| --- | --- | --- |
| copies the row to the version log | 491 | 267 |
| copies it only to the one place that undoes a failed record | 440 | 209 |
| copies nothing | 396 | 197 |
| copies 112 of its 272 bytes to the log, as a bound for saving changed words | 484 | 250 |
| copies the row, after loading the log's page | 513 | 271 |
| copies the row, after `memset` of the log's page | 486 | 284 |

So a standby can save 22%. Less than half of that is the bytes. The rest seems to be the log's pages, which each table of each partition opens, lists and frees in every epoch.

## Options

| option | so |
| --- | --- |
| Log only the changed words, on owners and standbys | Not built. By the fourth row it saves at most 6% of a standby, before the cost of tracking the words. |
| Let standbys fall some epochs behind, and catch up when they are read | Not built. They would not be level, and a failover would take longer just when the cores are full. |
| Always fold after the commit, in place | A standby is then ready some 20 ms later, and lacks the epoch before. Most clusters have idle cores, and would pay that for nothing. |
| **Do so only while the node is short of processor time** | Chosen. The signal is the one that starts gathering, so there is no new threshold. |

Folding ahead of the commit stays in any case, since a transfer's target, a new owner and a partial epoch need it.

## The rules

- A standby folds in place only an epoch that is committed and whole, so nothing is ever taken back.
- The protocol thread first moves the replica's `readableFrom` to that epoch. A read of an earlier epoch is refused as gone, as on an owner that has just loaded its rows, and clients go on at the newer one.
- The worker ends the earlier epochs, and then looks at the partition's gate. If a reader is still inside, this one epoch keeps versions. Nobody waits.
- A partition whose lineage is over one task's worth is folded at once, with versions. It is a hot key's, which is long and has few versions, or so large that the standby may have to give up for lack of memory.
- A standby keeps versions while a scan pins it, and always if `readable-epochs` has been raised.

## What went wrong

- The study's trial crashed in `VersionLog.leavePage`, because it went through the path for loads, which frees the log's pages without closing the open one. This goes through `prepareFor`, as any epoch does.
- The first form asked the rows whether they were pinned. But rows learn of a pin only 20 ms after the next commit, by when the standby has overwritten the pinned epoch. Reading the code found it, and the mutant `standby-overwrites-a-pinned-epoch` keeps it found.
