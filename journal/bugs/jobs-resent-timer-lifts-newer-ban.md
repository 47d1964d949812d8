# A resent firing lifted a newer mute, and brought back a deleted row

Found by a model that tried the manual's jobs.

**How it showed.** A timer's fold threw. One row's timer was then set anew, and another row was deleted. After `dead-letters resend`, the first row's mute was lifted a day early, and the second row existed again.

**Cause.** The letter holds only the key and the time, and went straight to the fold.

**Fix.** In a live epoch, a firing whose row is gone or whose timer is set for another time is not folded. It becomes a letter that says so, and `resend` counts and deletes such letters.
Lineage holds only the firings that were folded, so a replay needs no rule, and old lineage replays as before. A look at the row by the command was rejected, since the row may change before the firing arrives.

A tester showed that the letters must go: while they stayed, a later `resend` folded them once the new timer had fired.

**Cost.** Two reads of the open row for each firing.

**Still open.** A row does not record that its timer was set and cleared again, or that it was deleted and made anew without a timer. The firing then still runs.

**Tests.** `TimersTest.aResentFiringDoesNothingOnceItsTimerIsSetAnewOrItsRowIsGone` and `ResentFiringsTest`.
