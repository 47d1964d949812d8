# What the memory limit covers

The limit counted rows alone. Network buffers, loads and request ids went uncounted, and a server of a large run was killed by its system.
At the limit, updates were refused together with events, so a full cluster could not ban a viewer, and no metric gave warning.

| choice | alternative, and why not |
| --- | --- |
| Measure what is resident outside the heap. | Adding up the buffers that the code knows of misses the next one that somebody adds, and the allocator's own waste. |
| Subtract the free blocks of the rows' pool. | Small blocks never go back to the system, so deleting rows would not have let input resume. |
| Count the heap as its full allowance. | ZGC fills the heap with garbage and keeps it for minutes, so the resident size would stop input on a node that holds nothing. |
| Watch the live heap separately. | Request ids end the process at `-Xmx`, however much of the limit is left. |
| Count the updates' room from where input stopped. | With a second fixed level, the two epochs under way when a node fills can pass both levels. With a small limit they nearly always would. |

The first version could not get out of the limit. On five nodes with a limit of 1 GiB, deleting 60% of the rows took one node's rows from 160 to 86 MB,
and its pressure *up* from 1.08 to 1.26. The C library was holding 125 MB that had been freed, so a node near its limit now has it trimmed.
Epochs also stopped while input was held, and only an epoch frees deleted rows, so they now go on.

The alternatives were reasoned out, not built side by side. The old meaning of the setting is `row-memory-limit`, which drills need to fill a node quickly.
A recovery is not refused at the limit: that would turn a full node into an outage.
