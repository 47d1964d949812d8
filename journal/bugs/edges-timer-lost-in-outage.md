# A timer was lost if an outage also covered its row's deadline

Found by a model testing edge cases.

**Showed:** after a pause of 50 s, 0 of 20 timers fired that had been due 30 s before their rows expired.

**Cause:** the queue asked whether the row was live at the epoch's time.

**Fix:** before it sweeps or applies anything, an epoch renews each row that has expired with an earlier timer still set, as the firing would have. That also covers a pause of the timers, a burst and a restore.
A renewal is an import of the whole row, which lineage keeps ahead of the updates under a new mark (`Renewals`, `RecordedInput`).

| other option | why not |
| --- | --- |
| Count such a row as live wherever it is opened | Copies sweep at different times, so they would disagree after a deploy that declares the timer. |
| Give it no deadline | A job that drops the timer would keep it for good. |

**Test:** `TimersTest.aTimerThatWasDueBeforeItsRowsDeadlineFiresHoweverLate`. **Cost:** a second look-up for each due timer of a table in which rows are expiring, in every epoch of a pause. Such rows outlive their lifetime while timers are paused.
