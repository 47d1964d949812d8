# Sending a late play again wiped a window and ended a live session

Found by a model testing jobs.

**Showed:** in the sessions example, one resent play of 40 minutes ago deleted the video's row and closed the viewer's session.

**Cause:** both folds set their timer from the record's time. That moved it behind the clock, and it fired again for times that it had fired for.

**Fix:** dead letters of a stage in event time go to a twin of the stage, whose fold puts back any event timer that it has moved to an earlier time. Its id follows all that old lineage has.
The example also leaves out a play that is older than its window or session. The twin takes the letters of a stage that a timer feeds too, which were late again on every resend.

**Test:** `WatchingTest.latePlaysThatAreSentAgainCountWhereTheyBelong`, and two in `EventTimeTest`. **Cost:** a resent record cannot bring a timer forward, even on purpose.
