# An accepted replay could stop its node

Found by the simulator, with seed 3003481 on `76b54bacd`. By its code, 0.8.0 has it too. It needs a job that is not deterministic, and no answer was wrong.

**How it showed.** A node threw "a pinned epoch was freed" just after an operator had accepted a differing replay.

**Cause.** A standby had become the owner, and a load was still bringing it level when the acceptance came. Its replay differed. Such rows may have had readers, so they are freed up to 100 ms later, and loaded anew. In that time the checkpointer took them for the accepted rows, and began a base from them.

**Fix.** The checkpointer passes over a replica that is about to be freed. The base comes from the rows that replace it.

**Test.** `EarlyAcceptanceTest`, and the mutant `checkpoint-spoiled-rows`.
