# Overlapping epochs

## The problem

Reads turn stale 975 ms after the tick of the epoch that they show. The next tick came only after the commit, so reads were as old as two whole epochs just before each commit.
On [68 small servers](two-releases-on-a-fleet.md#where-an-epochs-time-goes) an epoch took 460 to 730 ms, and a third of that passed before it opened. No owner works in that time.
