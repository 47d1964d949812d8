# A controller that heard nobody kept the lead

Found by a model testing the core.

**How it showed.** The controller's machine dropped the packets of the base port, while the control log's port worked. All writes were refused. After 36 s the controller removed the four healthy nodes.

**Cause.** Only the control log's port decided who led. The controller handed over for an unreachable node only if another node's heartbeat told it of that node, and only during a recovery.

**Fix.** The lead [lapses](../a-lead-that-lapses.md) once the controller has not heard most nodes for 4 s. It also hands over outside a recovery, if another voter hears a node that it does not. Named jobs run the same code.

**A second mistake.** If all other nodes were held up, the lead passed to one of them, which woke and fenced its healthy predecessor for the silence. A successor now holds a silence of over `stall-after` against nobody, and starts to count afresh. That adds 700 ms to the failover from a deaf controller.

**Cost.** If most nodes stall for 4 s, there is one needless handover.

**Tests.** `LapsingLeadTest` and `FencingTest`, with the mutant `lead-without-hearing`.
