# After `READONLY`, a Redis pool goes back in time at a cut-off node (fixed in part, and later whole)

Found by a model testing the core.

**Shows:** a pool updates and reads a row through the majority, and then reads it at a node that is cut off. It gets epoch 5 and then epoch 2, and a plain `HGET` lacks its own update.
A node that had only been paused for 4 s did the same, and so did one that still reached one other node.

**Cause:** [`READONLY` without a quorum](clients-readonly-without-quorum.md) took rows from any owner as soon as the node's own lease had lapsed. A pool's connections carry no token.

**Fix:** a port without a lease first asks up to 16 other nodes whether they have a quorum (`QuorumWatch`, `QuorumPoll`). If one has, only current owners are read.
On five processes, the paused node now gave the updated row, and the one with a single link refused. With two nodes killed and one paused, old and new connections still got their rows.

**Test:** `CurrentAnswersTest.afterReadOnlyANodeThatWasPassedOverReadsFromTheOwnerThatReplacedIt`.

**Cost:** without a quorum, a port's first such read after three idle seconds waits a second for the poll. A node that reaches some of the majority, but not the row's owner, answers `UNAVAILABLE`.

**Still open:** a node that gets no answer within a second from any node with a quorum, and for up to three seconds after that ends. No fix can keep both promises there.
Take two runs: in one the other four machines lose power, and in the other the node's cable is pulled while the pool updates through them. The node sees the same in both, namely silence.
The manual promises rows in the first run, so the node gives them in the second too. These ways out were weighed, and none was built:

- Refuse the read. That ends the fifth release's promise of rows without a quorum, whose manual states that they may go back.
- Serve only if most ports refuse connections, as those of ended processes do. A machine without power refuses nothing, and a firewall can.
- Close the connection. The pool connects again, and gets the same rows.
- Have the majority hold back the account's updates while a node is missing. Then one lost node stops writes.

**Since fixed:** see [Retries](../retries.md).
