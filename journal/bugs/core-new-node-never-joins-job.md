# A new node never joined a named job

Found by a model testing the core.

**How it showed.** The eleventh node's process for a job was no member after a minute, and `status` was healthy.

**Cause.** A member named the controller to a joining node only if the controller was not among the member's own seeds. A job's processes have different seeds.

**Fix.** A member always names the controller, which costs one small message for each request to join. That also covers `main` with differing seeds, and a node that returns at a new address. The joint status now has a fault for a node that is up and has not joined a job.

**Two scripts failed with the fix,** because its messages shifted their random delays. Without the fix, they failed in the same ways on 10 and on 1 of 40 seeds.
`OverflowBesideEventsTest` sent its add when any node had run the epoch. If the row's owner had too, the add rightly got a verdict. The script now makes the owner end last.
In `CommittingTwiceTest`, a random retransmission lengthened a pause of 550 ms to 705 ms. The script now has no such delays, and its pauses are 100 ms longer.

**Test.** `OtherSeedsTest`, for which a simulated node can have seeds of its own, and `JointStatusTest.aNodeThatHasNotJoinedAJobIsAFault`.
