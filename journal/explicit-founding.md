# Founding is a command, and no state of a node

## The problem

Five seeds that answered "empty" founded a cluster. With seven nodes, restarting the seeds on empty folders gave a new, healthy,
empty cluster, in which a banned viewer read as missing and fresh. The two nodes that still had data exited as foreigners.
No rule over what the disks hold can tell a volume that failed to mount from a new one.

## Options

None of these is a matter of speed, so only the last was built.

| option | why not |
| --- | --- |
| A flag or setting of `node` | It stays in the unit file, and founds again on the day that the volumes are missing. |
| The same, with a note of its use in the secrets folder | That folder is read-only under systemd and Kubernetes. |
| A command that writes a one-use permit into the data folder | Written before the volume is mounted, it lies unused under the mount point, and appears just when the mount fails. It also needs the service's user, on the right machine. |
| An admin call on the client port | It would work, but adds a client record, and passes through an incarnation that has no part in founding. |
| **A call on the control port, kept in memory for 3 s** | Chosen. Nothing is stored, so nothing can be left behind. The command repeats the call until there is a leader. |

The command first asks all five seeds without allowing anything, and refuses if one has been in a cluster. Otherwise an empty seed
that merely rejoined would be reported as a founding.

`cluster start` keeps a file `unfounded` from the making of its folder until there is a leader. "Found if the folder is new" was
not enough: a first start that is interrupted leaves a used folder without a cluster.

## What is left

An operator who puts `tidetable found` into a start-up script gets the old behaviour. The manual and the command's help say so.
