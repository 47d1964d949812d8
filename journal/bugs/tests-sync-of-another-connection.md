# A test's failing sync went to another connection

**Shows:** `RespReadsTest.aLongPipelineWaitsForOneFailedCatchUp…` failed once in CI, with "did not answer" in place of the fake node's refusal. It passed three times alone.

**Cause (read):** the class's Jedis connection starts to catch up as it connects. If its sync comes late, it takes the one answer that the test had meant for its own socket.

**Fix:** the test first reads through that connection. Its assertions are unchanged.
