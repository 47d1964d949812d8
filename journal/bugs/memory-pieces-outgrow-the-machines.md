# A batch that made more rows than the machines hold ended the nodes

**Found by** a model attacking [stored batches](memory-split-post-409-half-applied.md).

**How it showed.** In the simulator, a stored batch was finished on nodes at twice their limit. Real ones would be ended by their system, and again after each restart.

**Cause.** Pieces never looked at memory. Nor did an ordinary epoch, once it had opened: only its shuffles had a limit, and small events can make wide rows.

**Fix.** Four parts.

- A node that is within two rounds, and a sixteenth of its rows, of `memory-limit` itself says so in its answer to a tick (`PieceRoom`). No piece opens then, and `status` names the node.
  Pieces that have added no rows since the run began, or since a deploy, go on all the same. So deletes can still free a node, and a job that makes less can finish the batch.
- That near the limit, an epoch's new rows count as a round does. It overflows and is aborted, and its batch ends up in pieces.
- A repair no longer waits for the run's end, or new nodes could be given nothing. It writes a base of a partial epoch, and the next checkpoint is a base too.
- A load keeps the last whole epoch while it replays partial ones, so reads go on after a failover or a restart.

The sixteenth is for pages and indexes, which grow in steps: without it, a simulated node passed its limit by 1%.

**Also considered.** Waiting where input stops would freeze a cluster whose batch is a little too large, and with it the deletes. Dead letters of the rest would apply a part of a post.
Taking the batch back would be best, since it has not been acknowledged, but heads, streams and every copy would have to go back with it.

**Tests.** `PiecesAtTheLimitTest` and `RowsOfOneEpochTest`. On five real nodes with limits of 1 GiB, one post of 30,000 events made 1.5 GB of rows. The nodes waited and answered reads, also after two were killed.
Started again with 1,700 MiB, they applied every event once.

**Cost.** A cluster that waits takes no input and applies no update or delete, and nothing expires, until an operator gives it room. Before, it went on if the machines had more memory than the limit said.
The peers' messages have a new version. A running epoch asks for the memory pressure with each message and beat.

**Still open.**

- A partition that is loaded from a partial epoch's checkpoint cannot be read until the run ends. That takes a repair or a move during the run (`LimitsOfPiecesTest.expectedToFailAPartitionThatIsLoadedAfterItsRepairCanBeRead`).
- With limits of 1 GiB, three more nodes did not end one wait. The first nodes had handed on rows until they held 100 MB each, but 330 MB of other memory stayed resident in the fullest. That has not been traced.
