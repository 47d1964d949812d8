# Updates stall while a node compiles

**Shows:** in the first minute of a heavy load, a node's protocol thread stands still for up to 270 ms at a time. Each update that needs that node waits as long.

**Cause:** the optimising compiler runs at nice 10, so that it does not delay requests or a failover. On full cores it is therefore often off its core, and it may hold a lock meanwhile.
The protocol thread needs the compile queue's lock to ask for a compilation, and the lock of a `malloc` arena to deoptimise.

**Tried:** five cold nodes shared eight cores at 2x, with different settings for their compilers. The table has each protocol thread's waits of over 5 ms that a compiler thread ended, in 35 s of one run.

| the compiler's threads | sum, ms | longest, ms |
| --- | --- | --- |
| nice 10, slices of 4 ms, as they are (two nodes) | 103; 711 | 69; 258 |
| nice 10, slices of 0.1 ms, and free to preempt | 330 | 81 |
| nice 3 | 179 | 78 |
| nice 0 | 48 | 20 |

Only the normal priority helps, and that would give up [what the low one gains a failover](../failover.md). Workers, and other threads that were off their cores, held the same lock for up to 63 ms too. So the bug is open.

**Not tried:** shipping profiles with the JDK's ahead-of-time cache, so that less is compiled under load.

**Test:** [the script](../../bugs/updates-stall-while-a-node-compiles) looks for the stalls that a client sees. It does not tell these locks from other delays of a cold node.
In one run of that script, five cold nodes met the whole of 1x at once. Update p99 was 2 s over the first 20 s, every read was stale, and [putting the heaps on huge pages](../heap-pages.md) or other work of the memory threads took 0.8 cores.
