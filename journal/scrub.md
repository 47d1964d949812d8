# A scrub that repairs in place

## The problem

Files were verified at a start and when read, and a healthy cluster reads none. One running node's lineage and checkpoints were
overwritten; status stayed healthy, and the loss of two other nodes a minute later took three partitions. The simulator had bit rot, but
counted such a disk as lost to the end of the run, so it never asked whether anybody noticed. What a restart repaired was not logged.
A folder without its `cluster` file had its intact files deleted.

The options below were weighed by reading, and only the chosen ones were built.

## How to find damage

| option | verdict |
| --- | --- |
| Read each partition's pieces through the store | An epoch's lineage lies side by side for all partitions, so this is one small read a piece. It also uses the open files, which outlive a deletion. |
| **Scan each file by name, and count its intact frames** | Sequential, and needs the index only if the count is short. It also reads dead frames, so up to twice the live bytes. |

A damaged file is never appended to or recycled, since its name may by then stand for another file than the open one. For the same reason
the journal opens its file anew at each switch.

## How to repair

| option | verdict |
| --- | --- |
| Restart the incarnation, as the audit did | It costs a failover, and throws away the rows in memory, which are the last good copy if all three disks are damaged. |
| Fetch the missing pieces from another holder | The least traffic, but a second repair mechanism, with its own races against clean-up. It fails if no holder has them. |
| Take the node out of `whole`, so that the owner writes a base | The first plan, and wrong. An idle partition's new base has the same term and epoch as its old one, so the same piece names, but is cut into parts at other places. A crash could leave a mix that looks whole. |
| **A new term on the same trio** | It needs no new decision. The term's start already asks each member whether it is whole, and the owner already repairs those that are not. It aborts one epoch, so a node asks for all its partitions together. |

A voter cannot mend Ratis's open segment, so it takes a new seat. Two traps: voters that all leave at once would lose the quorum, with damaged
logs to regroup from, so one leaves only while the others are a quorum. And a leader sends its stored snapshot to each new seat, so it first writes that anew.

## Saying so

A repair of little data is over within a second, so a problem in `status` would hardly be seen. The status record cannot change its shape, so
a notice goes into the list of problems for an hour, without making the cluster unhealthy.

At a start, a torn write and damage look alike. A broken last frame is what every kill in the middle of a write leaves, so it is only logged.
A deleted or shortened file leaves no trace in the folder at all; it is reported when the control log counted on that copy.

## Files that cannot be read

They are renamed, and deleted when all partitions are whole. The marker in a file's first frame would be enough to read it without the mark,
but nothing would then show whose data it is. So they are taken back only together with their mark.

## Measured

2,000 seeds had 308 faults of bit rot and 139 findings by running nodes. Each such seed now ends with two more empty disks. None failed,
and no scrub reported damage in a seed without rot.
