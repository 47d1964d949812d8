# Dead letters that filled memory could not be sent again

**Found by** a model reading the barrier, and shown on real processes.

**How it showed.** A job threw on every event until the letters had filled a node. After a deploy had mended it, `dead-letters resend` ended with "outcome unknown", and input stayed stopped.

**Cause.** Resent letters are input, and a full node stops all input.

**Fix.** A full cluster admits the streams of `resend`, for as long as every node has room left for updates. They have their own room for routing, since the input that waits holds on to the rest.

**Test.** `FullNodeTest.deadLettersCanStillBeSentAgainUntilTheRoomForUpdatesIsUsedUp`.

**Cost.** If the job makes more of the letters than they took, a resend uses up the room for updates, and can pass it by one batch of letters.
