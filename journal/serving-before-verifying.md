# Serving before verifying

## The problem

A node read all its files before it joined, which is over four times its own rows. That took 5 of the 22 s of a [restart of all with 2.9 GB](deltas-of-wide-rows.md#a-restart-of-all), and grows with the rows.

## Options

| option | so |
| --- | --- |
| Verify beside the election | It hides a few seconds, and nothing on a large node. |
| Read only the heads of frames | Lineage has chunks of 2 KB, so that still reads all of it. |
| An index in a file of its own | It can outlive its file, whose name may be used again. |
| Let a copy that counted before the stop go on counting | It needs no protocol, but a damaged disk would count, which R13 forbids. |
| **Each large file ends with a list of its chunks, and a disk counts once it is verified** | The list has the file's marker, and is written after the chunks are synced. A file without one is read whole, as before. |

## How it works

A term starts with no copy in sync, which the control log could always express. Owners load from their lists, and each read checks its chunks. The scrub's first steps verify the listed files, eight at a time, and slow down while loads are awaited.
An owner that has verified its files asks each follower for its chunks, and the follower answers once it has verified its own. Usually nothing is missing, and the [repair by copying](repair-by-copying.md) only records the three copies.

We had feared that placement and fencing need some copy in sync. They do not: a new owner is then chosen among the last replica set, and no node drops a copy until all three are whole again.

Half of the simulator's seeds list every file, and verify for up to 3 s. `LateVerificationTest` has a damaged disk and a death within that time, and fails for both unsafe forms: `count-an-unverified-copy` and `list-unverified-chunks`.

On real nodes with 550 MB, we flipped a byte in each large checkpoint file of one node while all were down. The cluster served, found the damage and became healthy. After the loss of another node, an export was the same as before the restart.

Standbys are built only on copies that are in sync, so they wait for the verification too. A repair after a death waits for it as well.

## What stands between this and 10 s

**The restart of 2.9 GB on eight cores was not timed again.** Without the 5 s of verifying, the earlier run would have taken about 17 s.

In warm code the work is small. Loading 690,000 rows takes 2 s of processor time, and replaying 430 MB of lineage about 20 s, so eight cores need 3 s. The disk reads those 3.3 GB in under 2 s.
The rest is five cold JVMs. A restart of 630 MB on two cores took 93 s of processor time, in one run:

| threads | s |
| --- | --- |
| the two compilers | 33.5 |
| protocol | 11.6 |
| starting | 9.3 |
| loading and replaying | 8.0 |
| the JDK's pools: the control log's connections, and the rehearsal of a failover | 6.9 |
| growing the heap | 4.2 |
| reading files | 1.5 |

That alone is 12 s on eight cores, so no change to storage reaches the target. The rehearsal now waits until the node is ready. The next step is [less cold code](restart-of-all.md), starting with `bin/cache-classes`.
