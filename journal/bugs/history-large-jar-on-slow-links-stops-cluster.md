# A large jar on slow links stopped all writes

Found by a model testing the running system.

**How it showed.** A jar of 14 MiB was deployed over links of 50 Mbit/s. Updates stopped for up to 30 s, and the deploy's outcome was unknown.

**Cause.** The jar was one record of the control log. Heartbeats, leases and commits waited behind it on its way to the controller, to the voters, and to the members.

**Fix.** The controller stages a jar in records of 64 KiB, and epochs commit between them. The deploy's own record only refers to the jar. A pause, a rollback or a change of parameters refers to a jar that the nodes have already.
A large request goes to the controller over the connection for bulk data. One append of Raft carries at most 320 KiB, down from 1 MiB.

**Cost.** A deploy takes a few milliseconds more for each 64 KiB.

**Elsewhere.** A job's very first record still holds its whole jar, but that job serves nothing yet. A joining node gets the jars before it serves.

**Test.** `OldJarsTest.noRecordOfTheControlLogHoldsMuchOfOne`.
