# What the research on lineage and epoch-versioned state led to

## The problem

State must survive the loss of two machines, and reads must show whole epochs. Rows are 300 bytes to 4 KB, and events about 40.

## Options

The figures here are arithmetic at Tidewater's size (2M events/s, 2 TB, 300 machines). We worked from a survey of the
systems named, and did not rerun them.

| option | from | cost | verdict |
| --- | --- | --- | --- |
| Replicate changed rows | changelogs in Flink and Kafka Streams | 7 to 100 times the input's bytes: up to 8 GB/s a copy | no |
| Three hot replicas that all run the batch | Calvin | three times the memory and batch CPU | no |
| Lineage back to the sources | RDDs, discretized streams | one lost node re-reads all input since its checkpoint: 1.2 billion events for 10 minutes | no |
| Lineage cut at the shuffle | Rhino's pre-placed state, RAMCloud's wide recovery | 3 copies of about 45 bytes an event | yes |

From RisingWave we took one commit record per epoch, from BookKeeper segments with fencing, from RIFL request ids as partition
state, and from Spark's checkpoint ids the warning that a name must identify the attempt.

## Three simplifications found while designing

**Lineage holds the epoch's updates.** The first sketch had lineage point at a position in the update log. Then the log must
live as long as lineage, be repaired in the background, and be indexed by partition on disk. Updates are 2.5% of the records, so
writing them twice costs about 6% more lineage bytes. In return the update log is only the uncommitted tail, about half a
second of it. Heirs keep it in memory, its file is read only at start, and replacing an heir copies a few entries.

**History is a chain of immutable pieces.** An epoch number is used once and has one owner, so (partition, epoch) names one
lineage record for ever. Each record names the partition's previous change, and the commit record has one bit per partition
(512 bytes for 4,096), from which the control state knows every head. So:

- Lineage needs no fencing. A deposed owner's records are dead ends that no chain reaches.
- An idle partition writes nothing, and still "empty" differs from "missing".
- An old, damaged or foreign copy cannot mislead: it has a chain to the head, or it has not.
- Checkpoints are pieces too, and recovery is a cheapest path. Their parts carry the term, since two owners may cut the same epoch differently.

**Repair is a checkpoint.** Copying old pieces to a new heir would be a second bulk protocol. Instead the owner writes a base to
the new trio. That writes three copies where one was needed, and it also clears the partition's replay debt just when a second
failure is most likely.

## Where this reads the rules in its own way

- A node reports ranges that it has *sent*, not that owners have acknowledged. Links are reliable, and an owner that lacks an admitted block waits, so R2 holds. It saves a round trip between all pairs before each epoch.
- Changing an heir starts a new term, like changing the owner. There is one path for both.
- Senders combine across their partitions, so a later round's input depends on placement. Lineage records what arrived, so replay does not.
