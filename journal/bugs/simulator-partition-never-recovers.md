# A partition never recovered after two controllers were lost within a second

Found by the simulator: seed 33779 on c9e56739. It was not seen on real processes.

**Shows:** a draining node is lost for good, and is retired. One partition then stays in recovery, and no epoch commits. No answer is wrong.

**Cause:** three waits in a ring. The controllers had nothing to do with it.

1. A standby that had fallen behind the newest checkpoint became the owner. Its load asked every member for lineage that no longer existed, and waited for the lost node's answer.
2. `Admissions` put off the expulsion of that draining node until the open epoch had committed.
3. The open epoch waited for the load.

**Change:** a replica behind the newest checkpoint asks nobody, and is loaded anew at once. And an expulsion is put off only while every partition is settled, so that no load holds the epoch up.

**Test:** `LostDrainedNodeTest`. Its three cases failed on 8692ae80.
