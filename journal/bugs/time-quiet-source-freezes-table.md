# A quiet source froze a table, and the status was healthy

Found by a model that tried the product as a new user.

**How it showed.** Two sources shared a table in event time. One fell silent. The other's events were acknowledged, and the rows stood still with no alarm.

**Cause.** The wait is right, since the quiet source may still give older events. But only a note spoke of it.

**Fix.** Owners report work that one source's watermark has passed and another's has not. Once the slower watermark has stood still for a minute, the status is unhealthy, and a metric and an alert show it.
A gap between the two watermarks was the first test that came to mind. It would make a source with a steady delay unhealthy for good, so the slower watermark must also be moving at under half the clock's pace. A new controller starts the minute again.

**Test.** `EventTimeDelaysTest.aQuietSourceThatHoldsAnothersRecordsMakesTheStatusUnhealthy`.
