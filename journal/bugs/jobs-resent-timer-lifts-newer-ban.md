# A resent firing lifted a newer mute, and brought back a deleted row

Found by a model that tried the manual's jobs.

**How it showed.** A timer's fold threw. One row's timer was then set anew, and another row was deleted. After `dead-letters resend`, the first row's mute was lifted a day early, and the second row existed again.

**Cause.** The letter holds only the key and the time, and went straight to the fold.

**Fix.** In a live epoch, a firing whose row is gone or whose timer is set for another time is not folded. It becomes a letter that says so, and `resend` counts and deletes such letters.
Lineage holds only the firings that were folded, so a replay needs no rule, and old lineage replays as before. A look at the row by the command was rejected, since the row may change before the firing arrives.

A tester showed that the letters must go: while they stayed, a later `resend` folded them once the new timer had fired.

**Cost.** Two reads of the open row for each firing.

**Later.** A row did not record that its timer was set and cleared again, or that it was deleted and made anew, so such a firing still ran. 0.8.0 had each owner watch the rows of up to 260,000 letters in memory, and mark the letters as outdated.
That missed further letters, letters that a restore had put in another partition, and a timer that was set to 0.

**Now.** A failed firing leaves a reserved value in the timer's own field, and a resent firing runs only if that value is there. Every write to the timer replaces it, and backups keep it. The watch is deleted.

- The plain negative of the due time would be easier to read. But a negative timer is legal and fires at once, so old lineage would replay differently. A value near 2^63 would lose digits in JSON readers. The marks lie between -9 and -8 times 10^15.
- Old lineage clears the timer through the timer's own stage, and still does. Marking and resending have new stages, whose ids come after all earlier ones.
- An old letter's row has 0, and so has the row of a new letter whose timer was cancelled. New letters' keys therefore end in `-timer`. `resend` keeps the others until it is given `--out-of-order`.

**A cancel behind a test.** A model testing the fix wrote `if (row.timer(t) != 0) row.cancelTimer(t)`. The mark read as 0, so it stayed, and the firing ran. A fold's read now turns the mark into a second kind, and such a firing needs `--out-of-order`.

- Reading the mark as the due time lost. A job that sets a timer only if it is not set would never set it again once the letter was deleted.
- Letting the read remove the mark lost too. Many folds read a timer without wanting to cancel it, and their firings would be gone.
- Look-ups and clients cannot write, so their reads leave no trace. The manual tells them to cancel without asking.

**Tests.** `TimersTest.aResentFiringRunsOnlyIfNoWriteHasTouchedItsTimer`, `.aFiringWhoseTimerAFoldHasReadStaysALetterUntilItsOrderIsAccepted`, `.theRowAloneSaysWhetherAResentFiringRuns`, `.aFiringThatLeftNoMarkStaysALetterUntilItsOrderIsAccepted` and `ResentFiringsTest`.
