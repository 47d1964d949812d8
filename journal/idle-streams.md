# Idle streams and a controller's death

## The problem

With 840,000 idle streams, a controller's death left 2.6 s without a commit, and its return once made reads stale for 12 s more. The control state is then over 100 MB, and it was encoded or decoded in four places where epochs wait.

| where | now |
| --- | --- |
| A new leader encoded its voter's state, and the controller decoded it. It then looked at every stream for late events. | It gets a copy that shares the streams, which never change. Their index is copied a shard at a time, when one is written. A bit marks the late ones. |
| A member that had missed the dead controller's last commit needed the whole state. | Voters keep their last eight records, and the member gets those. |
| The controller encoded the state for a returning node on its protocol thread. | Another thread encodes a copy, and the records since follow it. |
| Each voter encoded its snapshots on the thread that applies records. | Above 8 MiB, another thread encodes a copy. |

Keeping idle streams as packed bytes would also have cut the heap to a third. It was not built, since it needs a second form of a stream and still leaves a pass over all of them.

## What it gained

[`IdleStreams`](../experiments/idle-streams) kills the controller of five real nodes, starts it again, and gives the longest wait for a commit. That includes up to 250 ms of the beat.

| ms | at the death | at the return |
| --- | --- | --- |
| no streams, two runs | 957, 850 | 418, 418 |
| 800,000 idle streams, five kills in those runs | 752, 801, 862, 881, 915 | 397, **2,096**, 389, **5,114**, 402 |

Neither run had the last row of the first table, and the old build was not run beside them.

**The death now costs the same, but two returns of five did not.** We have the collector's log of the longer one. The controller's heap held 1.1 GB of its 3, mostly two copies of the streams.
Sending the image and the voter's snapshot took it to 77%, and the wait ended with a forced collection. So we take it that the heap's guard held input back.

## What to do next

- Keep idle streams as packed bytes after all, and stream the image in parts. That would keep a return clear of the heap's guard.
- Making 800,000 streams at once still overloads five nodes. Commits were up to 7 s apart, and in one run 0.5% of the first batches timed out.
- Each closure, and every 4,096th epoch, still passes over all streams on every node's protocol thread.
