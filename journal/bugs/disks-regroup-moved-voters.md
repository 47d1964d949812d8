# Two voters with new addresses never found each other

Found by a model testing disks and restarts.

**How it showed.** After a restart of all, two voters that were no seeds came back at new addresses. Each waited for the other at its old one, and the seeds waited for one of them to found the group.

**Cause.** A node learned a new address only from a call by that node. Both called the seeds, but the seeds did not pass the addresses on.

**Fix.** A report lists where the node's callers were. A node also calls the addresses that others report for the seats that it knows of.

**Tests.** `RegroupTest.votersThatAreNoSeedsFindEachOtherAtNewAddresses`.

**Cost.** A report grows by one entry for each node that has called.
