# A retired node that was started once more was waited for

Found by a model testing disks and restarts.

**How it showed.** A retired machine came up with the others in a restart of all, and then stopped as it should. The next restart of all waited for it.

**Cause.** The ledger knew retired seats by their ids. The retired process offered a new seat before the controller could bar it, and that id was in no ledger.

**Fix.** The ledger keeps names, and has version 2. Neither a regroup nor a leader gives a retired name a seat. A ledger of version 1 gets its names from the seats that it lists and from the state in the disk's newest log, so a cluster that was stuck comes back.

**Tests.** `RegroupTest.aRetirementIsKeptByNameThroughRestartsAlsoOfTheRetiredMachine` and `LedgerFileTest`. In `SeatSimulationTest` a living machine that is retired now stays so.

**Cost.** None.
