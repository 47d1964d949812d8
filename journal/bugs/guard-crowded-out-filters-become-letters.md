# Records that are crowded out in a filter become dead letters

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** A filter or map before the first `keyBy` builds so much scratch data, bit by bit, that two workers do not fit in the heap together. Some good events become dead letters.

**Cause.** `HeapQueue` makes one record give way, but only a fold is tried again in its turn.

**Test.** `bugs/guard-crowded-out-filters-become-letters`, which is expected to fail.
