# An unused source froze a table, and the status said nothing

Found by a model testing the status.

**How it showed.** A second source in event time had no producer yet, and the first source's events stopped counting.

**Cause.** The note about a watermark that trails was made only for one that has a time.

**Fix.** A note names each source without a time, while a table waits for it and for another source that has one. A job with no input at all gets no note.

**Test.** `TimerStatusTest.aSourceIsNamedWhileOthersWaitForItsFirstEvent`.
