# One wrong date made the rest of a replay late

Found by a model testing the operator's tools.

**Showed:** one event of an old day was dated five days too new, and the 300 that came in later epochs were late.

**Cause:** the clock followed the newest time that was not in the future.

**Fix:** a read task leaves out a minority of times that its stream has leapt to and come back from. A leap is longer than the lateness and than the span of the times below it, so input that is only out of order moves the clock as before.

It is not fixed for an event that is the last of its read task. Up to there the stream is the same as one with a real gap, such as a night, or a last event that is sent to move the clock. To wait for the next event would keep the clock one event behind for good.

**Test:** `EventTimeTest.theClockIgnoresALeapThatItsStreamComesBackFrom`, and `expectedToFailALeapAtTheEndOfWhatWasReadMakesNothingLate` for what is left. **Cost:** 8 bytes and four comparisons for each event of a source with event time, and a sort for a read task whose last event breaks the lateness.
