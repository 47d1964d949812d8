# A regroup waited for a retired node with a full disk

Found by a model testing disks and restarts.

**How it showed.** After a restart of all, the node with the best log had a full disk. The operator retired it. The other four still waited for it to found the group, which it tried once a second.

**Cause.** `Regroup` took the best log from any report. Only that log's holder may found, and it must store a promise.

**Fix.** A node whose disk fails counts as one that did not answer, though it is still awaited if it has a seat and is not retired. A retired node is left out too, unless no majority can vouch for the log without it. Any node may be silent, so leaving one out is always safe.

**Tests.** `RegroupRulesTest.aMachineWhoseDiskFailsIsAwaitedOrElseLeftOut` and `aRetiredMachineThatAnswersNeitherFoundsNorGetsASeat`.

**Cost.** None.
