# `JobTester` passed filters and emits that were not deterministic

Found by a model testing the test kit.

**Cause:** the tester compared what each fold wrote, and replayed each epoch. A replay starts from the records that each fold got, so it runs no filter, map or emit.

**Fix:** the tester also runs each epoch twice on copies of the rows, and compares the tables' digests. A random choice that comes out the same twice still passes, so a test needs several events to show it.

**Cost:** each epoch runs three times, and copies all rows twice.

**Test:** `JobTesterTest.failsAFilterOrAnEmitThatRollsDice`.
