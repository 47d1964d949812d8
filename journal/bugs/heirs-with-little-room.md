# Heirs with little room stop all input (open)

Found in [the failure scenarios](../../docs/failure-scenarios.md) and [the fault runs](../independent-check.md).

**Shows:** after a node with much state died, all input stood still for 20 to 36 s. By reading, an heir can also run out of memory and exit.

**Cause:** a lost node's partitions and request ids are loaded whatever the heir's [memory limit](../memory-limit.md), and one node at its limit stops the input of all.

**Fix:** not attempted.

**Test:** none shows it yet. The scenario `dead-wide-node` holds with its own limit of 16 GiB, and the stall was seen with 5 GiB.
