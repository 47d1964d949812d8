# A controller that hung in a log call kept the lead

Found by a model testing the core.

**How it showed.** The disk of the controller's machine hung, and held the node's log as well as its data. The other four nodes refused every write until the disk was back.

**Cause.** The controller logged that it was handing over, and blocked in that line. Raft's threads went on sending heartbeats, so no election came. Any other log line, or any other hang of that thread, did the same.

**Fix.** The voter hands over by itself unless the controller keeps renewing [a deadline](../a-lead-that-lapses.md). A node's output also goes through a bounded queue, so no log call blocks.

**Cost.** A controller that stalls for 4 s is replaced, and then fenced for its silence. Output that nobody reads is dropped beyond 4 MiB. A crash of the JVM can lose the last moment's lines.

**Tests.** `LapsingLeadTest`, `FailoverTest.aLeaderWhoseControllerFallsSilentHandsOver`, `LeadDeadlineTest` and `QueuedOutputTest`.
