# Causes and fixes of the outside check's findings

The [outside check](../docs/contributing/outside-check.md) found these in the first release. The simulator had missed each, because it has no
Kafka, no client library, no restore, and workers without number.

## A new dead letter replaced a restored one

A key was `PARTITION-EPOCH-N`, and a restored cluster counts its epochs from 1 again.

| option | verdict |
| --- | --- |
| Give letters new keys in `restore` and `import` | Importing a cluster's own export would double its letters, and `resend` would apply them twice. |
| Skip keys that are taken | An import could still replace a letter, and old lineage that did replace one would replay to another digest. |
| Add the batch time to the key | Chosen. |

Old lineage must make the old keys. A letter in lineage had an unused time field, always 0, which now holds the key's version.
`ReleasedDataTest` replays such a letter. Two letters that the first release made in two clusters can still share a key.

The same assumption, that all letters are this cluster's, was in `resend`: it took imported letters older than its last run
as sent, and removed them. It now removes its newest letter last, so the leftovers of a broken run can be told from imports, which it refuses.

## Reads that lacked Kafka's records were not marked stale

They were 1.1 s behind after a change of nodes, and once 18 s after a stall. The first guess was that a new reader reports no
backlog before it has started. It does not. Reading the code gave two other causes, and `OutsideInputTest` fails without either fix.

- **Two horizons do not add up.** One said that Kafka's records up to now had been handed to the client. The other said that all
  which had arrived by the tick was committed. A backlog between the two was in neither, and counted as young once it arrived.
- **Shares of different deals.** When a node left, its backlog left with it. A late member's old report, of its old share, then stood for the new one.

| option | verdict |
| --- | --- |
| A reader counts only what it has seen committed | At a tick that is one epoch old, so reads would be stale for part of every interval. |
| Report again after each commit | One more message for each node and epoch. |
| The report names the offsets on their way, with the age of what lies before each | Chosen. The controller compares them with what the epoch committed. |

Batches are merged into steps that double in length, so a partition adds about seven to a report. Each report also names its deal, and
freshness moves only while all are of the current one. A silent broker and a new partition still take up to a second to notice.

## No status and no `retire` without a quorum

The node answered both, but every client first asked for the map, which a node that has not joined lacks. After a restart of all with one
voter gone, nothing could bring the cluster back. `Operator` is a client without a map, and `status`, `retire` and `/v1/status` use it.

## Full copies, while the control log was short of two

Partitions were repaired seconds before the lost voters' seats were filled, and P1 told operators to count from the former. A third disk lost
in between ended the cluster. Status is now unhealthy until every seat has a live voter, and P1 counts until then. The window is as long as before.

## `accept-replay` did not free a move

Only an owner could accept a differing replay, so a warm-up that met one stayed for good, and held back its partition's checkpoints.
Letting the heir take over would change rows that the owner still has. Now the command makes the owner checkpoint, and the heir starts again
from that. It is not automatic: with the job unmended it would checkpoint without end, and hide the cause.

## A deploy could not free a hung controller

The new jar was checked on the controller's workers, which the old one held. It is now checked on a thread of its own.

## Buffered I/O

A virtual machine's power cut keeps direct writes, synced or not, so it could not test the store's syncs. `disk-io = buffered` can.
After a failed sync Linux may keep the pages, marked clean, and a store that reopens would count them as a copy. Cutting the file back at the
failure would miss one that comes after a crash, so opening syncs each file and drops its pages. The dropping is tested; a real failed sync is not.

## Newcomers expelled on slow machines

On two-core machines under a fault every five seconds, one unharmed node was expelled 11 times in 100 s, mostly 1.5 s after its admission. Silence was counted from
the admission, but a newcomer first dials with TLS, takes the state and runs cold code. It now has three times as long for its first heartbeat. Starved workers in the
idle class may have had a share ([threads-and-priority.md](threads-and-priority.md)), so a node that starts no longer uses that class.
