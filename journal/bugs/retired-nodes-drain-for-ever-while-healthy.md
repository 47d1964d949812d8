# Retired nodes stayed `draining` while status said healthy

Found by a model testing the operator's tools, and repeated in the simulator.

**Showed:** three live nodes of five were retired through a node that was cut off. They stayed `draining` for good, and status named no problem.

**Cause:** a live node is drained before it is retired, and three copies need three nodes that are not draining. Waiting is right, since the data has nowhere to go. But only `drain` checked the count, and a retirement needs no quorum.

**Fix:** status is unhealthy, names the nodes that cannot finish draining, and says to add nodes.

**Test:** `RetiredAliveTest.statusSaysSoIfTooFewNodesAreLeftToDrainThem`.
