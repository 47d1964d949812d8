# A topic could show as live before every node had reported on it

Found by a model reading the code.

**Showed:** only by reading. A program that waits for `"live": true` could read half-filled tables after a change of controller.

**Cause:** the controller summed the shares that it had heard of, however few.

**Fix:** a topic's lag is unknown until as many shares have come as there are nodes that read.

**Cost:** none.

**Test:** `JobMonitorTest.aTopicIsNotLiveUntilEveryNodeHasReportedItsShare`.
