# A listing whose table was made anew ended early

Found by a model testing the clients.

**Showed:** It ended without an error after 100 of 1,000 rows.

**Cause:** Each page looked the name up again, and read the new table at the old epoch, where that table is empty.

**Fix:** An owner refuses a table that is newer than the listing's pin, so the cursor expires. Going on with the old table was rejected, since the cursor has no room for a table's number.

**Elsewhere:** all ports share the code. A first page chose its epoch by the old table's waiting updates, and now chooses again. A cursor has no bits left to name its job, so a named job mixes its id into the cursor's epoch. If the table has gone to another job, the cursor expires, unless it falls on a kept epoch by a chance of about one in 5,000.

**Cost:** None.

**Test:** `ClientsAcrossJobsTest.aListingWhoseTableIsMadeAnewLosesItsCursor`.
