# Two pipelined updates of a row take effect in the opposite order (open)

Found by a model testing the core.

**Shows:** the link from a node to a row's owner was cut for 7 s. Two pipelined `TT.UPDATE`s set a field to 1 and to 2, and got `UNKNOWN` and a stamp. Reads showed 2, and from 14 s on they showed 1, for good.

**Cause:** by reading, `Pipeline` starts the second command once the first has any answer, and nothing tells the owner that it follows the first. The kernel goes on retransmitting the first on the closed connection, and the owner logs it as new when it arrives.

**Fix:** not attempted. Closing with a reset would make it rarer. Ending it takes an order that the owner checks, or failing the later commands on that row.

**Test:** [bugs/core-pipelined-updates-reordered](../../bugs/core-pipelined-updates-reordered/run), which is expected to fail.
