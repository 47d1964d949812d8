# With clocks behind, one future event made the rest late

Found by a model testing other systems' reports against this one.

**Showed:** with the calendars an hour behind, an event of 2099 made 540 of 1,500 events late.

**Cause:** a read task told future from past by its machine's calendar.

**Fix:** it reports a time that is past if any is, and offers up to two newer ones. The clock's fold takes an offer only if batch time has reached it. An offer is a negative time, which old lineage never has.

**Test:** `EventTimeTest.aCalendarThatIsBehindLetsNoTimeInTheFutureMoveTheClock`. **Cost:** a read task of live events sends two records to the clock, where it sent one.
