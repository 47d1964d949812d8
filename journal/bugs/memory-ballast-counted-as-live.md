# The heap's ballast was counted as live

`HeapGrowthTest` failed on a busy machine: up to 138 MiB of the arrays that make a new node's heap grow counted as live heap.

**Cause.** The ballast's size was read before the collector's figures. Once the growth no longer rested between its steps, it could take several steps in between.

**Fix.** The size is read before and after, and the larger counts. In 14 runs each, at most 6 MiB then counted, against 4 to 138 without the fix.
