# A restore brought a window's expired rows back

Found by a model testing the operator's tools.

**How it showed.** After the restore of a backup that was older than the TTL, all 100 expired rows were back, with zeros and a new TTL. An outage did the reverse too: a row expired that the window's last write would have renewed, and came back without its counter.

**Cause.** The window's timer lies in the table of panes. So it neither kept the job's row, nor dated its write, as a job's own timer does.

**Fix.** In a table with a TTL, a figure that only falls makes no row. In batch time the window also gives a row, as soon as it gets an event, the deadline that its last write will give it. Other writes do not bring that deadline forward. So it no longer matters when the falls are written.

**Cost.** A window of complete steps on such a table now writes the row in each epoch with an event, as other windows do. A row's expiry time can be further off than its TTL, by up to the window's length and a step.

**Elsewhere.** In event time, the watermark's jump after a restore revived rows in the same way. The first rule covers that.

**Test.** `LateWorkPropertyTest`, and `WindowRulesTest.aFallInEventTimeBringsNoExpiredRowBack`.
