# A producer's failure came out as "Self-suppression not permitted"

Found by `JobCommandsPropertyTest`.

**How it showed.** A program waited for a send inside `try (Producer …)`. When the batch was refused, it got an `IllegalArgumentException` in place of the refusal.

**Cause.** `close` threw the same exception object as the body.

**Fix.** `close` throws a copy. Throwing nothing was rejected, since `close` cannot know that its caller has seen the failure. It has no cost.

**Test.** `ProducerTest.aFailureThatLeavesATryWithTheProducerKeepsItsType`.
