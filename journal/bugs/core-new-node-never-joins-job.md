# A new node never joined a named job

Found by a model testing the core.

**How it showed.** The eleventh node's process for a job was no member after a minute, and `status` was healthy.

**Cause.** A member named the controller to a joining node only if the controller was not among the member's own seeds. A job's processes have different seeds.

**Open.** Having a member always name the controller lets the node join. That change was undone, because a case of `OverflowBesideEventsTest` fails with it. The extra messages probably only shift that script's random delays, but this has not been traced. The joint status now has a fault for a node that is up and has not joined a job.

**Test.** `OtherSeedsTest`, for which a simulated node can have seeds of its own, and `JointStatusTest.aNodeThatHasNotJoinedAJobIsAFault`.
