# After all machines had rebooted, expired rows were served unmarked

Found by a model testing the limits that the manual admitted.

**How it showed.** After a stop of 45 s and a reboot, a row with a TTL of 30 s was served, unmarked, until it was 76 s old.

**Cause.** Without a machine that ran through the stop, batch time jumped by at most 1% of the shortest TTL. It then gained 5%, and no read said that it was behind.

**Fix.** After such a stop the clocks are believed for up to ten minutes, which is the lag that `status` already lets pass without an operator. A longer stop still waits for `accept-clock`, and meanwhile each commit marks the tables that go by batch time. Marking after every reboot was rejected: a power cut of a minute would have failed plain Redis reads for twenty minutes.

**Cost.** If most machines boot with clocks that are up to ten minutes fast, rows expire that much early. Only the controller that saw the start knows of the doubt, so the marks end if the controller changes.

**Test.** `BatchClockTest`, and `MeasuredStopTest.afterAnUnmeasuredStopOfHoursTablesWithLifetimesAreMarked`.
