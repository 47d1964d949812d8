# An erasure was resumed with another person's key

Found by a model testing the operator's tools.

**Shows:** after a restart, an erasure that waited for a record in event time asked for its keys. It took another key, and reported `gone`. The record later made the erased row again.

**Cause:** `Eraser.resume` compared only the number of rows. No waiting record named the given key, which looked as if the records had been folded.

**Fix:** the erasure knows the time of its newest waiting record, and the tables in which its records wait. If those tables still have records up to that time, the given keys must be named by one. If a record has just that time, they must be named at that time, which also tells two pending erasures apart. An erasure across jobs checks its parts first.

**Rejected:** a hash of the keys in the control log. A key is easy to guess from its hash, and an erasure promises to leave none.

**Cost:** two more scans of the waiting records for each resume. The right keys are refused for a while if their record has been folded and another key's older one has not.

**Limit:** once event time has passed the records, or if the erasure waits only for another job, nothing shows that keys are wrong. Nor does anything show a wrong table. [A check digit](erase-resume-takes-one-wrong-key.md) was added for those cases.

**Test:** `PendingErasureTest.aNewControllerKnowsWhatItWaitsForAndAsksForItsKeys`.
