# A taken port on one node kept a new job from starting anywhere

Found by a model testing named jobs. It is fixed.

**How it showed.** On one of six nodes, another program held the ports of the first named job. `job deploy` did not return, although five nodes could have run the job.

**Cause.** A new job waits twice: for the five processes that found its control log, and then for all its seeds to join, so that it starts balanced. Both waits excused a node that was down, but not one that was up without the job's process.

**Fix.** Both waits end 15 s after three processes run. In the first, `Founder` names the silent nodes to the controller, which lists the job anew without them, as it does for a dead node. In the second, the job starts with the members that it has.

The node could instead report that its child keeps ending. That would be quicker, but would miss a child that hangs, or whose ports are filtered.

**Tests.** `FoundingAnewTest` for the controller's part, and `DeathAtFoundingTest` with real ports.
