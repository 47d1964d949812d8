# A zone that came back did not get its copies back

Found by a model testing disks and restarts.

**How it showed.** Five nodes lay in zones a, a, b, b and c. After a restart of the node in c, 28 of 64 partitions kept two copies in one zone for good.

**Cause.** A new domain was sought only for an empty place in a trio. `HeirMoves` refused to narrow a trio, but never moved a heir in order to widen one.

**Fix.** `HeirMoves.widen` replaces a heir that shares its domain with a fit node from a domain that the trio lacks. It comes before load, and works with `balance = false` too. No other move narrows a trio, so the moves end.

**Tests.** `PlannerTest.aZoneThatComesBackGetsACopyOfEveryPartitionAgain`.

**Cost.** The only node of a third zone holds a copy of every partition, whatever its weight, as it does in a new cluster. Seats in the control log still take no account of domains.
