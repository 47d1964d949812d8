# A node that restarted as planned was called drained

Found by the simulator, at seed 1265, before any release had it.

**How it showed.** A node that was stopping was shown as `drained`, so the operator wiped it. Two allowed losses followed, and a partition's history was gone.

**Cause.** One flag said both that a node may stop and that its disk is not needed. Since planned restarts copy nothing, those differ.

**Fix.** A node is `drained` only if no partition counts on its disk.

**Test.** `PlannedRestartTest.aNodeThatMayStopIsNotCalledDrainedWhileItsDiskCounts`.
