# A resent firing lifted a newer mute, and brought back a deleted row

Found by a model that tried the manual's jobs.

**How it showed.** A timer's fold threw. One row's timer was then set anew, and another row was deleted. After `dead-letters resend`, the first row's mute was lifted a day early, and the second row existed again.

**Cause.** The letter holds only the key and the time, and went straight to the fold.

**Fix.** In a live epoch, a firing whose row is gone or whose timer is set for another time is not folded. It becomes a letter that says so, and `resend` counts and deletes such letters.
Lineage holds only the firings that were folded, so a replay needs no rule, and old lineage replays as before. A look at the row by the command was rejected, since the row may change before the firing arrives.

A tester showed that the letters must go: while they stayed, a later `resend` folded them once the new timer had fired.

**Cost.** Two reads of the open row for each firing.

**Later.** A row does not record that its timer was set and cleared again, or that it was deleted and made anew, so such a firing still ran. The letter lies in its row's partition, so the owner now marks it as outdated in the epoch of that write.
A negative time in the timer's field would have been simpler, but clients read that field. The owner watches about 260,000 such rows in all, shared out among the partitions. Letters beyond that, letters that a restore or an import has put elsewhere, and one that is being resent at that moment are judged by their rows alone.

**Tests.** `TimersTest.aResentFiringDoesNothingOnceItsTimerIsSetAnewOrItsRowIsGone`, `.aFiringsLetterIsOutdatedByAWriteThatLeavesNoTraceInTheRow` and `ResentFiringsTest`.
