# A stage's dead letter went through steps that a deploy had put before that stage

Found by a model testing the operator's tools.

**Showed:** a combining stage failed on twenty merged orders. The deploy that mended it added a filter on single orders. `resend` gave the merged record to the filter, which dropped it, and the letter went.

**Cause:** a stage that is its source's only step puts that source on its letters, and `ResentLetters` gave a letter to its own source whenever the job still read it.

**Fix:** such a letter goes to the present source of its stage. If no stage has that name any more, the source takes it only while it leads to one stage and nothing else. Otherwise the letter stays.

**Test:** `ResentStageLetterTest`. **Cost:** none.
