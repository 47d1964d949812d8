# `flush` and `close` could return before the last send's future was done

Found by one failure of `ProducerTest.closingWaitsForWhatWasSentAndReportsItsLoss` in a full run of the tests.

**How it showed.** `close()` threw the refusal, and the future of the refused send had not failed yet.

**Cause.** `send` returns a copy of the future that `flush` waits for. The network thread could wake the waiter before it completed the copy.

**Fix.** `flush` waits for the copy first. It takes the outcome from the original, since the caller may cancel its copy.

**Cost.** Two small objects for each `flush`.

**Test.** The test above. The race lies inside `CompletableFuture`, and 2,000 rounds on four cores did not show it again, so no test fails reliably without the fix.
