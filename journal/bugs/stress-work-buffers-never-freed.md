# One post to a job that fans out left nodes at their memory limit for good

**Found by** a model testing the cluster under stress.

**How it showed.** After one post of 2.2 MB to a job that makes 100 records of each event, four nodes stayed at a pressure over 1 with no rows, and took no input.

**Cause.** A lane's buffers only grew, and lanes lived as long as their job. One read task could make any amount.

**Fix.** Read tasks and rounds [are bounded](engine-shuffle-outgrows-memory.md). `IdleLanes` keeps at most 512 MiB of grown buffers, and from a pressure of 0.8 the node drops the lanes with large ones every five seconds and collects them.
Growth is counted where memory is allocated, so it covers every buffer of a lane.

**Also considered.** Shrinking each buffer after each task would fault its pages in again in every epoch of a heavy load.

**Test.** `AllowanceTest.theBuffersOfLargeWorkAreFreedOnRequest`.

**Cost.** A busy node above 0.8 grows its buffers anew, and runs one more collection, every five seconds.
