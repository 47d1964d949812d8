# An idle connection was first probed after two hours

Found by a model testing deployments.

**Cause:** The ports turned TCP's probes on, but left their time to Linux. Load balancers drop an idle connection after a few minutes.

**Fix:** All three client ports probe after two minutes.

**Cost:** A packet every two minutes on an idle connection.

**Test:** `KeepAliveTest`.
