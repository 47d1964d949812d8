# A resumed follower looked its records up in an old copy

Found by a model testing feeds.

**How it showed.** A follower was paused for longer than its copy's changes were kept. After the resume, all 200 look-ups missed bans that had come 10 s before the plays, in each of four rounds.

**Cause.** Only the copy's feed closed the gate, once it had found the gap. The output's feed got in first.

**Fix.** The decision that resumes or restores the job closes the gate. See [the design](../who-closes-a-followers-gate.md).

**Cost.** After a resume, a follower with copies takes other input a few epochs later.

**Test.** `FeedGateTest.aResumedFollowerWaitsUntilItsCopiesHaveCaughtUp`.

**After an outage.** With the follower's five processes stopped in place of the pause, 0.8.0 missed all 200 bans too, in both of two rounds. With `CopiesFirst` none was missed. `bugs/replaced/jobs-follower-looks-up-old-copy-after-outage` tests that.
