# Keeping the disk off the epoch's path

## The problem

A read turns stale 950 ms after an event that it lacks, so an epoch has about 420 ms from its opening. At 1x it took 320, and any hiccup made it late.
Timing its steps on one node gave, in milliseconds:

| | first round | waiting for the slowest | second round | encoding | lineage on three disks |
| --- | --- | --- | --- | --- | --- |
| all lineage at the end | 157 | 28 | 29 | 8 | 97 |
| **large inputs sent as they are run** | 210 | 29 | 28 | 11 | 13 |

The 97 ms were the disk: five nodes wrote 125 MB at once to a device that takes 1.2 GB/s. Each row is one run, beside other work.

## Options

| option | so |
| --- | --- |
| Send the inputs early, but write them at the end | It saves only the network's part, which is small. |
| Compress lineage | By estimate a third fewer bytes for 80 ns an event. Not built. |
| **Make the first round's input a part of its own** | Chains already had parts, for checkpoints, and a one-part lineage reads as before. It doubles the pieces, so only inputs over 4 KB go early. |

The guess was a gain of 80 ms. It is about 30, because the copying now takes its processor time from the first round. The writes are also spread over
twice the time, and an update's fsync waits less behind them (p99 5 ms, from 9).

## Other users of the disk

- **Deleting.** Every run at 1x had one stall of 600 to 900 ms, about 64 s in. The guesses were the request ids' expiry at 120 epochs, the generator's collector,
  TCP retransmits, and the host's write-back. The disk's counters showed 5 GB of discards in that second: the first checkpoint cycle had ended, and 80 spare
  files were deleted at once on a file system mounted with `discard`. Spares now go one at a time, at a sixteenth of the pace of writing.
- **Compaction.** Lineage files empty evenly and settle at twice their live bytes, but the limit was 1.75. Copying that tail took thousands of small reads
  a second, 140 MB/s and 0.3 cores. A limit of 2.1 still tripped after every change of load. Now a file is left alone for as long as it is still emptying.
- **Checkpoints** ran at the full bulk rate from the moment the debt passed its limit, which was just after each commit, on all nodes at once. They now start at
  an eighth of that rate, and reach all of it at three times the limit. At 1x the debt settles near 5 s, not 4, and the disk takes 430 MB/s, from 800;
  the cheaper replay has a share in that.

Both kinds of waiting, for compaction and for deletion, apply only to files of 16 MiB or more. Without that limit they broke the test that holds a small store
to 2.5 times its live bytes, and small files are cheap to copy and delete. So no test reaches either rule: they have only been seen in runs at 1x.
