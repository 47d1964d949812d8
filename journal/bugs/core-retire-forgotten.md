# A retirement without a quorum was forgotten

Found by a model testing the core.

**How it showed.** After a power cut, `retire n5 --force` succeeded through n1. n1 restarted before the quorum was back. The cluster then waited for n5, and admitted it when it was started.

**Cause.** Only the seat was retired on disk. The name, which the cluster's state needs, was in one incarnation's memory.

**Fix.** The name goes into the ledger, and the command is answered once it is on a disk and the nodes that answer have been told. Every call and report passes the names on. Every node repeats them to the controller until the control log has them.

**Tests.** `RegroupTest.aRetirementIsKeptByNameThroughRestartsAlsoOfTheRetiredMachine`.

**Cost.** `retire` takes one round of calls, which is a second if some node is silent. A wrong id that is forced without a quorum stays retired, so no later node can have it.
