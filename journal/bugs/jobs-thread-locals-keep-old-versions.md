# A thread local kept every old version in memory

Found by a model reading the manual.

**How it showed.** A job kept one of its own objects in a `ThreadLocal`, as many libraries do. No replaced version was ever unloaded, so each deploy added another copy of the job's static data.

**Cause.** The node's threads outlive versions. A thread holds its values, and each value holds its class loader.

**Fix.** A job's classes get a `JobThreadLocal` instead, which holds the values itself. Replacing the workers at each deploy was rejected, since the protocol thread runs some of the job's code too.

**Cost.** One more weak reference to follow at each use of a job's thread local.

**Elsewhere.** A thread that `main` starts still keeps its version, since Java cannot end a thread. A named job's process restarts instead.

**Test.** `StaticFieldsTest.replacedVersionsLeaveMemoryWhenItIsShortAndComeBackForAReplay`.
