# Windows that were declared over a `Map.of` halted all epochs at the first death

Found by a model testing jobs.

**How it showed.** All standbys were dropped as "not deterministic", and after a kill an epoch waited for good.

**Cause.** A new row got its windows' values in the order in which this JVM had declared them. A digest depends on the order of the writes.

**Fix.** Under the revised rules they go by the catalog's order of the tables of panes. An earlier job version keeps its own order, or its lineage would not replay.

**Cost.** None.

**Elsewhere.** [A copy's fields](jobs-copy-field-order-differs-by-node.md) had the same fault. The other lists of a definition were read: a window's fields go by their tags, a history's by their positions, and stages, clocks and timers by the catalog. The order of steps and of flows of changes affects only records, which lineage holds.

**Test.** `LateWorkPropertyTest` replays every drawn job with its windows, their fields and their stages declared in reverse.
