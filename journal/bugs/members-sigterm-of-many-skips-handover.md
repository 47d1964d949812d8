# Of many nodes that got SIGTERM, some handed nothing over

Found by a model testing changes of membership.

**How it showed.** Fifteen of twenty nodes got SIGTERM together. Seven or eight of them ended after 5 s with exit code 0 and no handover. Once the disks were wiped, 7 to 17 of 256 partitions were gone.

**Cause.** The controller queues eight admin requests, and refuses more as busy. `Handover` asked once, and gave up at any refusal. It also gave up after 3 s without a controller, and did not start if the node was not ready at that instant. The exit code did not depend on the outcome, and a node logged success without knowing how its jobs' processes had fared.

**Fix.** `Handover` is a loop that ends only with success or at `handover-limit`. Each turn reads the status, and asks for the handover if the node is not shown as leaving. That also covers a request that a change of controller has lost, and a new incarnation. Only a status from a controller can end it. The node waits for its jobs' processes too. If one of them ends without a handover, the node waits until that job has repaired itself. A process that is out of its job would retry until the limit, so a node that all jobs have drained does not wait for it. A node that ends without a full handover exits with 1. A timer ends the process if the stop itself hangs, as on a blocked log.

Repeats could have filled the controller's queue behind a slow deploy, so a node's repeated drain or handover takes one place there. A handover from a process that has since ended is refused, because it would have drained the node's next process for good.

**Cost.** When all nodes are stopped together, the last ones now wait out `handover-limit` and exit with 1. They used to end after 5 s. Ending at once on "too few nodes would be left" was rejected, because that refusal passes as soon as a restarting node is back. A node whose disk has no data of any job still ends at once.

**Tests.** `HandoverTest`, `JobsNeedsTest`, and `DrainedVoterTest.aRepeatedHandoverTakesOnePlaceInTheQueue`.
