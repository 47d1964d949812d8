# The first cluster wrote on beside a restored sink

Found by a model reading the code.

**Showed:** only by reading. Both clusters would write the records of the same input to one topic.

**Cause:** the two sinks have their own transactional ids, so neither fenced the other.

**Fix:** once an operator has given its start, a restored sink fences the original sink, and marks that sink's cursor as handed over. The original sink does not go on from such a cursor. Sharing one id was rejected, since the two would fence each other for ever.

**Left:** two restores of one backup that are both given a start before either has written a record of its own.

**Cost:** the account needs the right to the original transactional id. Without it the sink starts, and logs a warning.

**Test:** `RestoredSinkTest.theFirstClustersSinkStopsOnceARestoredOneHasTakenItsTopic`.
