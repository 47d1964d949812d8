# Heirs with little room stopped all input

**Found in** [the failure scenarios](../earlier-failure-runs.md) and [the fault runs](../independent-check.md), and shown by a model testing real nodes with small limits.

**How it showed.** One of five nodes had less memory than the rest. After another's death it owned ten partitions, as each survivor did, and was at its limit. All input stopped for good, while the others were at 0.55.
With all survivors full, the repair did not begin for 12 s.

**Cause.** A full node handed partitions on only until it owned as much as its heirs, since the balancer knew nothing of memory. And checkpoints gave way to a backlog that was not being worked off, because input had stopped.

**Fix.** Each heartbeat says how much room the node has for owned rows (`RowRoom`). A full node hands partitions to heirs that have room, until it is under 0.9 itself, and no move for balance goes to a node without room.
A full node's checkpoints do not give way to input.

**Tests.** `FullNodeTest.itHandsOnWhatDoesNotFitAndIsNotGivenItBack` and `CheckpointPaceTest.aRepairDoesNotGiveWayToInputThatFullMemoryHasStopped`.

**Cost.** Load stays uneven where memory allows no better. The room is reckoned with the mean size of a node's partitions, so very uneven ones can take several rounds of moves.

**Did not repeat.** A stall during the repair, where the survivors had room. With limits of 1,500 MiB, 1.15 million rows of 1 kB and up to 60,000 events a second, one death took the survivors to a pressure of 0.95 to 1, and no post waited over 1.5 s.
Two deaths left no room anywhere, and input rightly stopped. It went on 22 s after both nodes had been started again.

Survivors that cannot hold the rows at all [wait for room](memory-heirs-load-past-the-limit.md).
